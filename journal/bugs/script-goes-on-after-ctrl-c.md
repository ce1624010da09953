# A script goes on after Ctrl-C has ended its `run`

It was found by a separate review of pipes, signals and containers.

**How it showed.** Ctrl-C killed COMMAND, but the Bash script around `spanvm run` went on, published the cut result and exited 0. With the command run locally, the script ends.

**Cause.** The client exits with 130, and never dies of SIGINT itself. Bash takes that for a program that has dealt with the signal.

**Fix.** A client or `exec` that has had SIGINT, and would exit with 130, dies of SIGINT once all is saved (`signals::exit`).

**Cost.** A shell still reports 130. A caller that is no shell sees the signal, as it would of the command itself.

**Test.** `tests/defects/results/script-goes-on-after-ctrl-c`.
