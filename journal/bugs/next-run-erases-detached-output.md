# The next run erased a detached job's output

**Found by** a separate review of the clients and connectors.

**How it showed.** A detached job printed its answer and ended. Another `run` with the same `--state` deleted `stdout.log` without a word.

**Cause.** Only a run with a kept disk was moved aside.

**Fix.** So is a detached run with any output, unless an `attach` has passed all of it on, or `rm` has let it go.

**Cost.** Those who read such output with `logs` alone collect `kept-ID` folders until they `rm` them.

**Test.** `tests/defects/results/next-run-erases-detached-output`.
