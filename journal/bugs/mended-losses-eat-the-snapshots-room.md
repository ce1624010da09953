# Mended losses used up a snapshot's room

**Who found it.** A separate review of the operator's tools.

**How it showed.** On folders of `plan`'s size, a shutdown after four mended losses found no room, and the guest was lost.

**Cause.** Each file kept the most that any view had reserved. A move has old and new parity together, so logs that needed 96 MiB held 207 to 243.
And `plan` counted only the first loss. Repairs leave narrower stripes, so later layouts rest with up to 168 MiB of logs, and larger shares.

**Fix.** A node [gives back](../giving-room-back.md) what its view does not ask for, and finishes that before it writes a share. `plan` loses and replaces up to 16 nodes in turn,
and counts the fullest layout at rest. It now asks for 496 MiB here, where it asked for 468.
`SpillFile::grow` also set a length that the file had already, which frees a reservation on ext4. It now only lengthens.

**Test.** `tests/defects/protection/mended-losses-eat-the-snapshots-room`, and the memory crate's tests of shrinking files.

**Cost.** Blocks beyond a log file's new end are copied once. `plan` asks for up to a quarter more room, and takes half as long again.
