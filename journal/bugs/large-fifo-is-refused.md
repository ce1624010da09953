# A large, full named pipe is refused by `attach`

**Found by** a separate review of the fixes to pipes and signals.

**How it shows.** A named pipe on stdin has a capacity of 1 MiB, and is full when the job begins. `attach` refuses the same open pipe, with 125. f15e914 took it.

**Cause.** From reading: `Source::marked` can neither double its capacity nor halve it, and records no source. Each new run doubles it, so four runs on one pipe bring it to that size.

**Still open.** `--new-stdin` with the same pipe goes on. The client could mark the pipe once it has read from it.

**Test.** `tests/defects/results/large-fifo-is-refused`, which is expected to fail.
