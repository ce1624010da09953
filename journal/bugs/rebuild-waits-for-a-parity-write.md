# A rebuild waited for a write of the second parity

**Who found it.** Reading, for other places where a worker waits for [that disk](slow-parity-disk-costs-its-node.md).

**How it showed.** One node's writes of the second parity took 30 s each, and two other nodes were killed 0.4 s later, while the guest survived two losses. In two runs of four the first node's worker hung,
and the guest was frozen for the 20 s that it was watched (P172).

**Cause.** The writer held a log's lock while it wrote all of that log's tail. The rebuild reads each log under the same lock.

**Fix.** The writer holds no lock of the log while it writes. The bytes stay in the tail until then, and are exchanged for their blocks in one step.

**Cost.** None. A rebuild still waits for a disk that does not answer its reads, and for a block that is being moved to shorten the file.

**Test.** `log_is_read_whole_while_a_write_of_it_hangs` in `memory`.
