# `--out` on bindfs loses its times

**Found by** a separate review of the clients and connectors.

**How it showed.** Every result had the time at which it was fetched.

**Cause.** bindfs sets neither time of a file unless it is given both.

**Fix.** `FileTime::timestamps` gives both. That was done earlier, with no test.

**Cost.** None.

**Test.** `tests/defects/results/out-on-fuse-loses-its-times`.
