# Zeros can stay in the place of a notice, if nothing could record it

**Ended** by the rule that output and input are [exact, or refused](../append-only.md). The rest describes the design before that.

**How it showed.** As in [zeros-without-attributes](zeros-without-attributes.md), but the state folder hung too. `attach` left the zeros, and exited 0.

**Cause.** It takes three faults: the log's file system refuses attributes, the state folder is hung or full, and the power goes inside the write of a notice. Nothing then names the notice's place.

**Fix.** None. The notice could wait for its record, but it may be the only word that the folder hangs. Without a record, `attach` cannot tell these zeros from another writer's, and [it has overwritten those](notice-over-true-zeros.md).

**Test.** `tests/defects/job/notice-with-no-record`.
