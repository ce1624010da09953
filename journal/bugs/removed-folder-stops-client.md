# Testing a name in a shared folder that had been removed stopped the client

**How it showed.** `test -e data/lane/reads`, just after `lane` was removed on the host, ended the client with 125.

**Cause.** Linux asks twice in one walk for a name that it has cached: once to check it, and once afresh. The second looked like a thread that has come back from its working folder.

**Fix.** The client holds open the 32 folders that were used last, and so can tell a removal from a move. A folder that was removed has no names, on the host as well, so the second answer is "no such file".
A share that is itself removed is still a fault. A folder that was [moved](moved-folder-stops-client.md) is open.

**Test.** `name_in_a_folder_that_was_removed_is_absent` among the acceptance tests, and `folder_that_was_removed_has_no_names_…` in `crates/tools/hostfs/tests/requests.rs`.

**Cost.** 32 descriptors, and a few more calls on the host for each folder (not measured).
