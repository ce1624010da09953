# A script goes on after Ctrl-C has ended its `run`

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** Ctrl-C killed COMMAND, but the Bash script around `spanvm run` went on, published the cut result and exited 0. With the command run locally, the script ends.

**Cause.** The client exits with 130, and never dies of SIGINT itself. Bash takes that for a program that has dealt with the signal.

**Fix.** None was tried.

**Test.** `tests/defects/results/script-goes-on-after-ctrl-c`, an expected failure.
