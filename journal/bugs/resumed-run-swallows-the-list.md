# A resumed run swallows the list of a `while read` loop

**Found by** a separate review of pipes, signals and containers.

**How it showed.** The first job of a loop was suspended and resumed. The other two samples were never run. `resume` exited 0, and said nothing of stdin.

**Cause.** `give_back_stdin` counts nothing unless this client has read stdin itself. The first client had read the file to its end.

**Fix.** A later client puts the file back too, if its stdin is that file and stands where the input ended.

**Cost.** None.

**Test.** `tests/defects/results/resumed-run-swallows-the-list`.
