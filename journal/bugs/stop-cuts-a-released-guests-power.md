# A plain `stop` cut the power of another build's job

**Found by** a separate review of the operator's tools.

**How it showed.** `attach` refused the run and advised `stop`. That killed the local nodes, wrote `--disk` back without the job's last writes, and exited with 0.

**Cause.** A run of another protocol took the same path as `--force`.

**Fix.** `stop` refuses while such a job's nodes live. The message advises the other build, or `resume`, and no longer `stop`.

**Cost.** Ending such a job takes its own build, or `--force`.

**Test.** `tests/defects/released/stop-cuts-a-released-guests-power`, and `only_force_cuts_the_power_of_another_builds_job`.
