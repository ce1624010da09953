# Damage to the spool of stdin reaches the job

**Found by** a separate review of backups, moves and Slurm.

**How it showed.** A guest is suspended with input that its job has yet to read. A block of `streams/job/stdin` in the state folder turns to zeros, or one bit flips. The resumed job reads the wrong bytes, and the status is 0, even if `resume` is given the sound file again.

**Cause.** The spool has no checksums. `Job::reread_stdin` mends it from a file, but only while the input is unfinished, and the client reads up to 4 MiB ahead. So the last 4 MiB of any input are never checked.

**Fix.** Each sync of the spool, at the input's end and when a client leaves, stores a CRC for each block that the guest may still ask for. Every read checks them, and a spool that is shorter than it was is refused. The client exits with 125, and the guest waits.

**Cost.** One more sync of about 5 KiB. What a killed client took since its last sync has no checksums, and neither has a spool of format 1 or 2.

**Test.** `tests/defects/stored/damaged-spool-passes-for-stdin`.
