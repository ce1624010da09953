# A forwarded stream could end cleanly without its last byte

**How it showed.** A separate review found it by reading, and then showed it with a scripted guest that keeps to the window: the caller got 4,046,026 of 4,046,027 bytes and a clean end.
It has not been seen with Linux, where a stream must end exactly at the edge of the window while its reader lags.

**Cause.** The gateway tells its window in pairs of bytes, rounded down, so the edge can move back by one. smoltcp cuts a segment down to the edge that it told last, but still takes the segment's FIN.

**Fix.** `fin.rs` hands smoltcp the bytes and the FIN as two segments. A FIN on its own is ignored until every byte before it has come, so the guest sends the rest again.

**Test.** `last_byte_survives_a_window_that_was_rounded_down` in `crates/tools/forward/tests/early_data.rs`.

**Cost.** Two more checksums for the last segment of a stream. Not measured. No format changed.
