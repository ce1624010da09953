# A guest could make the client hold 750 MB of frames

**How it showed.** A separate review found it by reading. Without the fix, the first test below holds 512 MiB.

**Cause.** The gateway counted frames, and not bytes. 8,192 of the guest's could wait for its thread, each of up to 64 KiB. And it kept up to 128 unacknowledged frames for each of 1,280 connections.

**Fix.** Each has a budget of 16 MiB. A frame beyond the first is lost, as on any network. Beyond the second, a connection keeps only one frame for a new session, and TCP repeats the rest once that is acknowledged.

**Test.** Unit tests in `crates/tools/forward/src/backlog.rs` and `recovery.rs`.

**Cost.** None for frames of Ethernet's length. With over 120 full windows unacknowledged, some connections recover at TCP's pace. Each connection still has 256 KiB of buffers, but only callers on the host open those.
