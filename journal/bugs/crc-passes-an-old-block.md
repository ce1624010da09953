# A block whose write a disk had lost could pass its checksum

**How it showed.** A separate review found it by reading. A host's disk silently loses a write, and both versions of the block hold their own CRC-32, as a database's pages may. The guest then reads the old one, from a replica or from spilled memory.

**Cause.** The checksum was a CRC-32 too, and that is the same for all such blocks.

**Fix.** It is now 32 bits of XXH3, in spill files and in new replicas. A replica's header says which it has, so one from an older build is read as before, and keeps the weakness.

**Test.** `lost_write_is_noticed_even_if_each_version_of_its_block_holds_its_own_crc` in `disk`, `outdated_page_is_noticed_even_if_each_version_holds_its_own_crc` in `memory`, and `header_of_an_older_build_keeps_its_crcs`.

**Cost.** An older build takes a new replica for damaged, as this one does an old replica whose header is damaged. The hash is three to four times slower than the CRC, for which the processor has an instruction.
In a loop over warm blocks on one core, the median for 4 KiB was:

| | CRC-32 | XXH3 |
|---|---|---|
| A spilled page | 70 ns | 210 to 240 ns |
| A replica's block, with the test for zeros | 70 ns | 250 to 290 ns |
| The same as eight sectors, for an intent | 130 to 140 ns | 310 to 330 ns |

That is about 0.05 s more for each GiB that is read or spilled, and 0.2 s for each GiB that is written to a replica.

The fix at first made [some older replicas unreadable](older-replica-called-damaged.md).
