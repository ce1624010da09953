# The unpacked emulator passed for a job's work

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** A job that wrote nothing had its disk kept.

**Cause.** The runner counted every new file.

**Fix.** It passes over the emulator's files and a container's unpacked ones.

**Cost.** One more `lstat` for each new file.

**Test.** `tests/defects/programs/emulator-passes-for-work`, and `containers::opening_a_container_is_no_work_that_keeps_the_disk`.
