# A guest could make the client panic through a forwarded port

**How it showed.** A guest that sent 180 kB straight after its SYN-ACK ended the client.

**Cause.** Until it has acknowledged something, smoltcp scales the window of its own SYN, which is not scaled. With a buffer of 128 KiB it took twice that, and asserted that it fitted.

**Fix.** The buffer is one byte smaller. That halves the scale, so even the wrongly scaled window fits.

**Test.** `crates/tools/forward/tests/early_data.rs`.

**Cost.** None.
