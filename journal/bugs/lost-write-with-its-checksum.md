# A write that was lost with its checksum came back as old bytes

**Found by** a separate review of the clients' record under faults.

**How it showed.** The disk of the node with the devices lost a confirmed block and the sector with its checksum. The guest read the old bytes, and `--disk` got
them with status 0, although two replicas were right.

**Cause.** A block was checked only against the table on the same disk, and nothing checked the table.

**Fix.** The table's writer keeps a digest of each of its sectors in memory (`ledger.rs`), and checks every read of the table against it. A block whose checksum fails
is damaged, so it is mended, and no fill copies it. With each stamp the writer stores 32 totals of the digests, and with each intent the totals of the sectors that
the change leaves alone. Whoever opens the copy adds the table up (`audit.rs`). If a total is missed, and checksums that are merely damaged or not yet synced do not
make up the difference, recovery takes that thirty-second of the disk from another replica or refuses, and `resume` counts the node as lost.

**Options that lost,** both on paper.
- Comparing the replicas' tables needs no new stored field. But changes are pipelined, so after a loss of power good copies differ in blocks that no intent names, and two replicas give no majority.
- Refusing every copy that misses one total is simpler. But one flipped checksum in each replica would then lose a disk that could be recovered before.

**Cost.**
- By calculation, the digests take about 20 MiB for each TiB that has data, and opening a copy reads its table, which is 1 GiB for each. Neither this nor the hashing of a sector on each read was timed.
- Two or more wrong checksums in one sector make all its 128 blocks damaged while the guest runs. With one replica, those are I/O errors.
- A recovery writes the doubted part whole, even its holes. Above 128 GiB that is more than the million bad blocks that a copy may have, so it starts from another copy, and `--unchecked` cannot take this one.
- The header and the intent are longer. Formats 1 and 2 open as before, and get totals at their first sync.

**What it cannot see,** when the writer has ended before it read the block:
- a loss in a copy that still has format 1 or 2;
- a loss within the same 512 KiB as a change that a loss of power interrupted;
- a loss whose total also has an unreadable block, a damaged block of the last change, or some sixty damaged blocks, since those could explain any difference.

**Test.** `tests/defects/host-disks/lost-write-with-its-checksum`, and `crates/runtime/disk/tests/lost_writes.rs` for first writes, discards, fills, recovery and resuming.
