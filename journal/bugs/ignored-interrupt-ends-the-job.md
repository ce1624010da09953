# An ignored SIGINT ended the job

**Found by** a separate review of the clients and connectors.

**How it showed.** A script started `nohup spanvm run … &`, and Ctrl-C for its `tail -f` ended the job.

**Cause.** The client respected only an ignored SIGHUP.

**Fix.** Any signal that was ignored stays so.

**Cost.** A script that sends SIGINT to its own job in the background needs `set -m`, or SIGTERM, as for any program.

**Test.** `tests/defects/results/ignored-interrupt-ends-the-job`.
