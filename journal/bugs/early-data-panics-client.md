# A guest could make the client panic through a forwarded port

**How it showed.** A guest that sent 180 kB straight after its SYN-ACK ended the client.

**Cause.** Until it has acknowledged something, smoltcp scales the window of its own SYN, which is not scaled. With a buffer of 128 KiB it took twice that, and asserted that it fitted.

**Fix.** The buffer is one byte smaller. That halves the scale, so even the wrongly scaled window fits.

**Test.** `crates/tools/forward/tests/early_data.rs`.

**Cost.** None.

**Review.** Random segments, aimed at the edges of the window, found another panic in about one of 5,000 connections. A FIN at the very edge leaves smoltcp's window ending before it begins, and a segment
2³¹ away then seems to lie inside. The gateway now drops a segment that is over 256 MiB from its latest acknowledgment, and a FIN before its first. 95,000 more such connections found nothing.
The test is `segment_half_the_numbers_away_from_a_fin_is_dropped`.
