# Damage to the spool of stdin reaches the job

**Found by** a separate review of backups, moves and Slurm.

**How it shows.** A guest is suspended with input that its job has yet to read. A block of `streams/job/stdin` in the state folder turns to zeros, or one bit flips. The resumed job reads the wrong bytes, and the status is 0, even if `resume` is given the sound file again.

**Cause.** The spool has no checksums. `Job::reread_stdin` mends it from a file, but only while the input is unfinished, and the client reads up to 4 MiB ahead. So the last 4 MiB of any input are never checked.

**Still open.** A digest of what the guest may still ask for could be saved when the input ends, and when a client leaves.

**Test.** `tests/defects/stored/damaged-spool-passes-for-stdin`, which is expected to fail.
