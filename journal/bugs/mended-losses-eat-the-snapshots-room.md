# Mended losses use up a snapshot's room

**This bug is open.** A separate review of the operator's tools found it.

**How it showed.** On folders of `plan`'s size, a shutdown after some losses found no room, and the guest was lost.

**Cause.** From reading: spill and parity files only grow.

**Fix.** None was tried. They would have to give their idle blocks back.

**Test.** `tests/defects/protection/mended-losses-eat-the-snapshots-room`, an expected failure.
