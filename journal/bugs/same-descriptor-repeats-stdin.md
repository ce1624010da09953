# With `--new-stdin`, the same open file is read again

**Found by** a separate review of the fixes to pipes and signals.

**How it shows.** A script gives `run` and `attach` one open file, which is appended to between them. `attach` asks for `--new-stdin`. The job then read 2,358,478 lines for 1,500,001, with status 0. With f15e914 the input was exact.

**Cause.** A client that leaves early [no longer moves the file](parallel-runs-swallow-the-list.md). A changed file has no recorded offset, so it is read from where it stands.

**Still open.** Give `--new-stdin` only the rest, by `tail -c`. The refusal could say so, or a client that leaves could move the file.

**Test.** `tests/defects/results/same-descriptor-repeats-stdin`, which is expected to fail.
