# One hung disk makes `status` say that no loss would be survived

**Who found it.** A separate review of the clients' record under faults.

**How it showed.** The disk under one of three replicas hung. For a second `survives` was 0, and output went on leaving.

**Cause.** The client set `survives` to 0 for any stalled replica, while the gate went by the log.

**Fix.** The log alone says whether a loss would be survived. A stall only lowers 2 to 1.

**Cost.** None that is known.

**Test.** `tests/defects/protection/hung-disk-says-survives-0`.
