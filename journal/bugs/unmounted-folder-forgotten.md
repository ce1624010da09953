# `list` forgot a run whose file system was not mounted

**How it showed.** While the file system of a state folder was not mounted, `list` or any other run removed its link. `list` then never showed the run or its kept disk again.

**Cause.** The folder looked like one that had been deleted.

**Fix.** The link marks the mount point in its path. While nothing is mounted there, the link stays, and the run is listed as `unknown`.

**Test.** `tests/defects/job/unmounted-folder-forgotten`.

**Cost.** A run on a file system that is gone for good is listed until its link, which the message names, or the folder above the mount point is removed.
