# Sound replicas were refused after a power cut

**How it showed.** All nodes lost power after the kernel had written a replica's data and not its checksums. `recover-disk` refused the whole disk unless it was given `--unchecked`.

**Cause.** Data and checksums are two files, with no order between them. The header listed windows in which a mismatch might be a torn write, but inside
them nothing told that from damage.

**Fix.** A change takes three syncs in order: its *intent*, its data, and its checksums with the stamp. The intent has a checksum for every sector of every
version of the blocks that are to be written, the old one included, and the ranges that are to be zeroed. A block that does not match the table is sound if each of its
sectors is one of those, so a cut in the middle of a block is covered too. Once the header says that the data was synced, only the last version passes. Anything
else is damage, and is refused. Windows, the sums for a killed process and the third kind of block are gone, and `--unchecked` now takes damaged blocks.

A log of the data itself would be simpler, but would write everything twice. The first draft gave a checksum to a damaged block that a failing
partial write had touched; `block_that_is_damaged_everywhere_is_an_error_and_never_data` caught that.

**Test.** `tests/defects/cluster/recovery-refused-after-power-cut`, and the `disk` crate's `power`, which mixes the sectors of real files at each of the three syncs,
with and without a flipped bit.

**Cost.** A block is read before it is overwritten. The file of checksums grows by the largest intent, about 2% of the largest change. See
[completed-write-lost](completed-write-lost.md) for the speed. A copy that an older build left with unflushed writes may be called damaged, and is then left as it is.

**A relative,** which a separate review mended. The header and the intent share a sync, so a cut could keep the new header beside the previous intent.
That intent then counted as under way again, and a damaged block that it had zeroed and then written was given as zeros. The header now names its
intent by the CRC (`header_that_is_ahead_of_its_intent_lets_the_last_one_excuse_no_damage`).
