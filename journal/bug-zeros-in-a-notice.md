# A file on stderr keeps zeros in the place of a notice

**This bug is still open.**

**How it showed.** It is known from reading, and the test puts the zeros there by hand. If power is lost inside the write of one of the client's
own notices, the file can have its new size without the bytes. `attach` leaves those zeros, and exits 0. The job's bytes are whole.

**Cause.** A notice is synced by its own write, but [no ledger](bug-stdout-after-power-loss.md) names its place, so the zeros could be another writer's.

**Fix.** None was tried. A record in the state folder ahead of each notice would let a hung folder hold up the very messages that report it.
A record in an extended attribute of the file would not, where the file system has those.

**Test.** `tests/defects/job/zeros-in-a-notice`, which is expected to fail.
