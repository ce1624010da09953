# One hung replica holds every write

**This bug is open.** A separate review of the clients' record under faults found it.

**How it showed.** Writes stood still for 11 s beside two sound replicas.

**Cause.** From reading: one thread orders the writes and also writes its own copy.

**Fix.** None was tried. That copy needs a thread of its own.

**Test.** `tests/defects/stalls/hung-disk-holds-writes`, an expected failure.
