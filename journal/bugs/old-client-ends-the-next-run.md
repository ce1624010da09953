# A client ended the next run under its state folder's name

**Found by** a separate review of the changes to the operator's tools.

**How it showed.** A live state folder was renamed or removed, and a second run began under its name. When the first job ended, its client killed the second run's nodes and deleted their replicas.
It then exited with 0, although its own `--disk` had not been written back.

**Cause.** A client knew its folder only by name, and took whatever `run.json` it found there for its own.

**Fix.** A client binds its `StateFolder` to its run, and reading any other run from it is an error. It looks at each turn of its watch, and before it ends anything. It then exits with 125 and leaves both guests as they are.

**Cost.** It reads that record four times a second. A view or a stream's record that it saves within that quarter of a second can still land in the new folder. If the old folder was removed, its local nodes must be killed by hand.

**Test.** `tests/defects/stored/old-client-ends-the-next-run`.
