# An image's variable beat `--env`

**Found by** a separate review of the clients and connectors.

**How it showed.** `in-container` gave `THREADS=1` for `--env THREADS=8`.

**Cause.** It could not tell the user's variables from inherited ones.

**Fix.** A runner notes the names that `--env` gives it, and `in-container` reads those of its ancestors. A variable that listed them would have shown in every job's environment.

**Cost.** A page of the guest's memory for each `exec` that has variables.

**Test.** `tests/defects/programs/in-container-overrides-env`, and `containers::variables_reach_a_program_in_a_container_as_the_caller_has_them`.
