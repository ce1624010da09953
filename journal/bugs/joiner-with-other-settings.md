# A joiner kept settings that the guest did not have

**Found by** a separate review of the design.

**How it showed.** `add-node` was given in a shell without the guest's `SPANVM_LENDING`. Messages were refused, and the job hung.

**Cause.** Each node read from its own environment the settings that must be equal on all.

**Fix.** A guest starts or resumes with the settings of its first node, and a joiner takes those of a member (`control/src/settings.rs`).
A snapshot does not depend on them, and does not store them. [Placement no longer rests on them](../one-placement.md) either.

**Cost.** A new version of the protocol.

**Test.** `tests/defects/placement/joiner-with-other-settings`.
