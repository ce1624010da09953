# The guest's date is behind after `resume`

**Open.** `spanvm exec -- date -s @$(date +%s)` sets it.

**How it showed.** After 20 s of suspension, `date` in the guest was that far behind the host's. A file that the job then writes seems older than a
shared input that was made before it, and `--out` keeps that time.

**Cause.** The real-time clock is guest time plus a constant, and guest time stands still in a suspension. Linux also reads that clock only at boot.

**What a fix needs.** The client must send the runner a `Clock` record at each resume. The job's stream is replayed to the guest byte for byte, so each such
record must be stored with its offset. The runner of a guest that format version 1 suspended does not know that record.

**Test.** `tests/defects/job/clock-behind-after-resume`, an expected failure.
