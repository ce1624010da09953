# `attach` threw a suspended guest away while two of its folders were absent

**How it showed.** The nodes had suspended a guest, and its state folder had not noted that, as after SIGTERM with no client. Two nodes' folders were then absent for a while. `attach` said that every node had died and ended the run, and so did `recover-disk` and the next `run`.
With the folders back, `resume` was refused.

**Cause.** A snapshot that lacked two shares counted as none, whyever it lacked them.

**Fix.** It counts as none only if two folders have the held view on record and no share, and so never finished theirs. Otherwise the guest is suspended, and `resume` asks for the folders.

**Test.** `snapshot_outlives_the_absence_of_two_folders`.

**Cost.** If the folders are gone for good, it takes `spanvm stop` to give the guest up. A share that cannot be opened, in a folder whose records can, still counts as unfinished.
