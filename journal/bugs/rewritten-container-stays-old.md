# A rewritten archive gave the old container

**Found by** a separate review of the clients, from reading alone.

**How it showed.** After `cp -p new.tar box.tar`, with the same size and time, a command got the old files.

**Cause.** An opened archive was known by its inode, size and time of modification.

**Fix.** Its time of change takes the place of that time, in images that are built from now on.

**Cost.** An archive that the job moves, links or gives another mode is opened anew, without earlier commands' files.

**Test.** `tests/defects/programs/rewritten-container-stays-old`.
