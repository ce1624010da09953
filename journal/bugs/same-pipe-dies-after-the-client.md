# A pipe that died after its client passed for ended

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** `attach` on the same pipe exited 0 with half of the input.

**Cause.** Only a closing before the signal was doubted.

**Fix.** A client that is signalled or suspended notes that its pipe was open. If the next finds it closed, that takes `--new-stdin`.

**Cost.** So does a pipe that ended well meanwhile.

**Test.** `tests/defects/results/same-pipe-dies-after-the-client`.
