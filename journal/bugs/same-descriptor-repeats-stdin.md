# With `--new-stdin`, the same open file is read again

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** A script gives `run` and `attach` one open file, which is appended to between them. `attach` asks for `--new-stdin`. The job then read 2,358,478 lines for 1,500,001, with status 0. With f15e914 the input was exact.

**Cause.** A client that leaves early [no longer moves the file](parallel-runs-swallow-the-list.md). A changed file has no recorded offset, so it is read from where it stands.

**Fix.** The same file, grown and where it stood, is refused with or without the flag. The refusal gives the `tail -c` for the rest.
Moving the file as the client leaves would [swallow a list](resumed-run-swallows-the-list.md) again, and a killed client could not do it.

**Cost.** Such a file needs a pipe, even if it was rewritten to hold only the rest.

**Left.** Other changes, and block devices, were [mended later](overwritten-stdin-passes-for-grown.md).

**Test.** `tests/defects/results/same-descriptor-repeats-stdin`.
