# A flipped bit in a seal shortened `--disk`

**Found by** a separate review of the operator's tools.

**How it showed.** The size in one replica's seal was damaged. `--disk` was replaced by a shorter file, with status 0.

**Cause.** A seal has no checksum, and an image could be longer than it said.

**Fix.** An image must have exactly its seal's size, so another replica is read.

**Cost.** None.

**Test.** `tests/defects/stored/flipped-seal-shortens-the-disk`.
