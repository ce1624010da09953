# A node that could not leave its pair leaves when the other crashes

**This bug is open.** It was found by a separate review of the changes to the core.

**How it showed.** One of two nodes got SIGTERM. Their folders had no room for a snapshot, so it stayed, and `survives` was 1 again. The other node, which had no signal, then crashed and was started again.
The first logged "leaving a guest that cannot be saved, since all its nodes are told to stop", and the guest was lost. `docs/operating.md` says that it stays while the guest may yet go on, and it does if the signal comes after the crash.

**Cause.** From the log and from reading: `Others::are_all_resigned` in `farewell.rs` counts a member that is gone as one that has resigned. That was sound while [a pair](../pairs.md) could not outlive a member. It asks neither for `outlivable` nor for `abandoned`.

**Test.** `tests/defects/protection/told-survivor-deserts-its-pair`, an expected failure.
