# A large, full named pipe is refused by `attach`

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** A named pipe on stdin has a capacity of 1 MiB, and is full when the job begins. `attach` refuses the same open pipe, with 125. f15e914 took it.

**Cause.** From reading: `Source::marked` can neither double its capacity nor halve it, and records no source. Each new run doubles it, so four runs on one pipe bring it to that size.

**Fix.** Such a pipe gets `O_APPEND`, which means nothing to a reader. The flag belongs to this opening of the pipe, so whoever has it has a pipe that was never closed.

**Left.** Such a pipe still needs `--new-stdin` if it is opened anew, or for writing too. Each run still doubles a smaller one.

**Test.** `tests/defects/results/large-fifo-is-refused`.
