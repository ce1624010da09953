# No result reached an `--out` that refuses `chmod`

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** The whole job ran, and the client then exited with 125.

**Cause.** Setting a result's mode had to succeed.

**Fix.** A folder is made with its mode. A file system's refusal to set a file's mode or time is no error.

**Cost.** A file there keeps the mode that the file system gave its draft.

**Test.** `tests/defects/results/out-without-modes`.
