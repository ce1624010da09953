# Typing stopped a run in the background

**Found by** a separate review of the clients and connectors.

**How it showed.** `spanvm run … &` was stopped by SIGTTIN as soon as the user typed the next command, although COMMAND read nothing.

**Cause.** The client read the terminal ahead of the command.

**Fix.** `run` and `exec` read a terminal only while they are in its foreground.

**Cost.** A job in the background that does read waits for `fg`, and the shell does not show it as stopped.

**Test.** `tests/defects/results/typing-stops-a-background-run`.
