# The guest's date is behind after `resume`

**How it showed.** After 20 s of suspension, `date` in the guest was that far behind the host's. A file that the job then writes seems older than a
shared input that was made before it, and `--out` keeps that time.

**Cause.** The real-time clock is guest time plus a constant, and guest time stands still in a suspension. Linux also reads that clock only at boot.

**Fix.** The node that restores the devices from a snapshot sets that clock forward to its own. The runner always has an alarm five seconds ahead, which the leap rings, and it then sets the date.
A visit from the client would have served old runners too, but its frames make the snapshot stale at once. So a guest that format version 1 suspended still falls behind.

**Test.** `tests/defects/job/clock-behind-after-resume`.
