# One unreadable block in each replica defeated recovery

**Found by** a separate review of the operator's tools.

**How it showed.** Two replicas had one block each that gave an I/O error, in different places. `recover-disk` gave nothing, even with `--unchecked`.

**Cause.** The first error of a read failed the whole copy.

**Fix.** A chunk that cannot be read is read block by block. A block counts as damaged if it or its checksum cannot be read, and so is taken from another replica.

**Cost.** Recovery stays with a dying disk for up to a million bad blocks before it starts from another, which is slow if each error is. A live replica with such a block
is still given up whole.

**Test.** `tests/defects/stored/bad-sectors-defeat-recovery`.
