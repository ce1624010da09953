# A kernel that switches its own threads at each tick had a tick only every five seconds

**How it showed.** A separate review wrote a guest that runs no program, and whose second vCPU switches between two threads at each tick. From its fifth second that vCPU had almost no ticks, even on one node.

**Cause.** A tick was over only when a handler returned to the instruction that it had interrupted. So the other thread's whole turn counted as handling it, and [thinning](lockups-at-full-size.md) put the next off by three times as long, for up to 5 s.

**Fix.** A tick is also over at the first return, wherever that goes, if no other trap has come in between. Nothing changes for a kernel that returns to where it was, as the bundled Linux does.

**Test.** `thinned_tick_ends_when_its_handler_returns_to_another_thread`, and for what is left, `expected_failure_thinned_tick_ends_when_its_handler_jumps_to_another_thread`.

**Cost.** A vCPU's saved state has grown, which changes the protocol. A handler that leaves for another thread with no `sret`, or only after a second trap, is still taken for slow until a program runs. `SPANVM_WITHOUT=backoff` avoids that.

**Weighed, and not built.** Ticks could be thinned only for the bundled kernel. But a user's own Linux would then get back the [lockups](lockups-at-full-size.md) that thinning mended, and that is the likelier guest.
Nor can a tick end when interrupts are unmasked, since Linux unmasks them within its handler.
