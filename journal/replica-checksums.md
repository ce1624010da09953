# Checksums and stamps on the replicas

> Windows are gone. Every change is now synced, after an intent: see [recovery-refused-after-power-cut](bugs/recovery-refused-after-power-cut.md).

## The problem

A separate review, made without sight of the code, restored one replica's folder from a snapshot that was four seconds old, and ran
`recover-disk`. It took that replica, exited 0 and deleted both. The records of views said that both copies were current, and nothing else
told them apart. The review also found that one empty file could make recovery stop or choose a stale copy, and that nothing would notice
if a byte of a replica changed.

## Which copy has got furthest

The primary numbers the guest's flushes, and each copy keeps a stamp with two numbers: the last flush that it made, and the last that every
replica had made by then. Recovery takes the copy with the greatest first number. The second number is for when that copy cannot be read.
After a loss of power the other copy may lack a flush that was never confirmed, and is then as good; or it may be a backup. A copy that is behind any
second number is known to be stale, and is refused. One number would have had to refuse both cases or accept both.

A backup that is offered alone, or one that lacks only the very last flush, cannot be recognised. So whenever a replica's stamp was not seen, or the
copy that has got furthest was not the one used, recovery says so and deletes nothing. A record that cannot be read hides nothing else in its folder.
Recovery refuses only if that record may have been the one witness of a later view: when a replica is unheard, and so are half of the members.

## Checksums that survive a loss of power

Each 4 KiB block has a checksum of 32 bits ([at first a CRC](bugs/crc-passes-an-old-block.md)), in a file beside the image. After a loss of power, a block that was being written can have old data with a new
checksum, or the reverse, in both copies. That must not be taken for damage, or a power cut would make the disk unrecoverable. These options
were weighed by argument, and only the last was built.

- **Keep the old checksum beside the new.** It fails for a block that is written twice between flushes, or torn between its sectors.
- **A log of writes ahead of the image.** It is exact, but all data is written twice, and a job's scratch files, which it never flushes,
  would have to be synced as they go.
- **A bitmap of regions being written, as in Linux's RAID.** Each region costs a sync when it is first written. If bits are cleared lazily to spare those syncs,
  a busy disk is never fully checked.
- **A few windows, forgotten at each flush.** Before a write outside every window, the header durably gains one. The first is 64 KiB wide and each
  is sixteen times the last, so a flush after one small write leaves little unchecked, and a terabyte written with no flush costs seven syncs.

Recovery takes a block that matches its checksum from either copy. One that matches in neither is damage if it is outside the windows, and recovery
refuses. Inside them it may be either. A restarted node never reopens its copy, so a running guest needs no such excuse.

At first such a block was taken as it was, with a warning, and recovery exited 0 and deleted the replicas. So damage near an unflushed write, in the only copy left, came back as a good disk.
Only a sync before every write could tell the two apart, and even that not for a block that was itself being written. So recovery now refuses these blocks too, unless it is given `--unchecked`, which
needs `--to` and keeps the replicas. The price is that after a real loss of power under a guest that was writing, the operator will often need that flag.

Refusing alone would have broken `spanvm stop`, which kills both replicas while they may be between the checksums and the data of the same write. But a killed process loses nothing that it has written, and is in the middle of one
change at most. So before each change, the first page of the checksums gets the sums that its blocks may have meanwhile, and a flush clears them. That is one more small write, and no sync. We have not measured it.

A checksum of zeros is zero, so the table is as sparse as the image, and a hole where the table has a checksum shows that a file has lost its blocks.

## Mending

Stopping the node at the first bad block would have needed no new code, but then two bad blocks in different copies lose one of them. So blocks are mended
in place. The primary sends its own to another replica in the stream of orders, as it does for a fill. For its own damage it asks another replica, and throws the
reply away if it has made a change to those blocks since it asked. The guest reads only the primary's copy, so each replica also checks one chunk of
256 KiB whenever it has been idle for 100 ms, and at every tick. That rate is a guess. A scrub that finds a block in the host's cache does not test the disk.

If the only copy has a damaged block, no new replica can be filled from it until the guest overwrites that block, and the guest stays unprotected.

## What it costs

A small write and a flush now take three syncs where they took one: the window, the data, and the checksums with the stamp.
Three runs each on ext4, with two replicas in one process and no network, on a 32-core virtual machine with a load of about 75, so the figures are noisy:

| | Before | With checksums |
|---|---|---|
| 64 MiB in 64 KiB writes, then a flush | 212, 200 and 204 ms | 211, 225 and 252 ms |
| A 4 KiB write and a flush, median of 101 | 0.26, 0.21 and 0.21 ms | 1.4, 2.4 and 2.3 ms |

The second row grew by more than the threefold that we expected, and we have not found out why. It matters to a guest that flushes often, which an assembler does not.
