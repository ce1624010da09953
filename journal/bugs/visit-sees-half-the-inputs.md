# `exec` and `cp` saw a part of the inputs

**Found by** a separate review of the clients and connectors.

**How it showed.** Begun just after `spanvm run … &`, `cp` fetched a part of an `--in` file, and exited 0.

**Cause.** The runner takes visits from its start, since `stop` needs that.

**Fix.** Its greeting tells the job's stage. If the inputs are still coming, `exec` and `cp` wait for them and call again, which also gives them the job's variables.

**Cost.** `exec` cannot look into a guest whose inputs are held up.

**Test.** `tests/defects/results/visit-sees-half-the-inputs`.
