# `attach` threw a suspended guest away while two of its folders were absent

**How it showed.** The nodes had suspended a guest, and its state folder had not noted that, as after SIGTERM with no client. Two nodes' folders were then absent for a while. `attach` said that every node had died and ended the run, and so did `recover-disk` and the next `run`.
With the folders back, `resume` was refused.

**Cause.** A snapshot that lacked two shares counted as none, whyever it lacked them.

**Fix.** It counts as none only if two folders have the held view on record and no share of it, and so never finished theirs. Otherwise the guest is suspended, and `resume` asks for the folders.
A separate review found two gaps in that. The share of an earlier snapshot passed for a finished one, so a guest that had lost power in its second suspension was called suspended. And so was one that might have moved to other servers, on the word of one share: a part of a snapshot now counts only once the nodes are known to have died.

**Test.** `snapshot_outlives_the_absence_of_two_folders`, `shares_of_an_earlier_snapshot_do_not_make_an_unfinished_one_pass_for_a_suspension` and `one_share_does_not_show_that_a_guest_which_may_have_moved_is_suspended`.

**Cost.** If the folders are gone for good, it takes `spanvm stop` to give the guest up. See also [shares that cannot be read](unread-shares-pass-for-none.md).
