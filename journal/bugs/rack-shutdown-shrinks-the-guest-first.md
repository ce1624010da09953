# SIGTERM to every node shrank the guest to two before it was suspended

**How it showed.** Four nodes got SIGTERM together. One was drained and one was excused. The last two had no room to save the whole guest, which was lost.

**Cause.** Each node decided alone, and suspension was its last resort.

**Fix.** A node tells whoever asks that it is stopping, and waits 2 s before it drains. If several are stopping and fewer than two would stay, they suspend the guest instead (`node/src/shutdown.rs`).
A member that cannot save its share leaves first, and each smaller set of members has one more try.

Signals that are over 2 s apart still begin a drain, which keeps protection, and the suspension waits for it. Calling that drain off would only move the memory back.

**Test.** `tests/defects/cluster/rack-shutdown-shrinks-the-guest-first`.

**Cost.** A drain by SIGTERM begins 2 s later.
