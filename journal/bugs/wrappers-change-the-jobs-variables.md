# Wrappers overwrote a job's variables

**Found by** a separate review of the clients and connectors.

**How it showed.** `--env name=sample7` reached an x86-64 program as its own file name, with status 0.

**Cause.** Shell scripts became the job's program, and a shell's own variables share their names with the environment's.

**Fix.** `in-container` and the handler of foreign programs are the runner itself. Scripts run only as its children.

**Cost.** The runner is linked statically, so that it runs in any root. Each boot copies 0.6 MB more.

**Test.** `tests/defects/programs/wrappers-change-the-jobs-variables`, and `containers::variables_reach_a_program_in_a_container_as_the_caller_has_them`.
