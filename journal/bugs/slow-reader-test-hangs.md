# The gateway's test of slow readers hung now and then

**How it showed.** `slow_reader_gets_the_last_bytes_and_holds_up_nobody` stood still in 6 of 16 runs, all at once on four busy cores.

**Cause.** The stand-in for the guest is a second smoltcp, and dumps of the stuck sockets showed two faults of its own.

- In LAST-ACK it ignored the gateway's window when that opened again, and probed one byte past the byte that was missing.
- After a timeout on both sides, each stack gave its bare acknowledgments an old sequence number, and discarded the other's. Linux uses the highest that it has sent, which breaks that circle.

**Fix.** The stand-in's echo closes once its bytes are acknowledged, and its bare acknowledgments are never numbered below what the gateway has acknowledged. Sizes, waits, seeds and checks are unchanged.
A FIN that comes with bytes is now [tested on its own](fin-drops-last-byte.md).

**Test.** The same test, under the same load: 32 of 32 runs passed.

**Cost.** None outside the tests. The gateway's smoltcp has the same two habits. By reading, against Linux the first costs one wait for a window probe, and the second is broken by Linux's answer.
