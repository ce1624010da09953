# Another user's pipe hung `list`

**Found by** going through the files that the client opens.

**How it showed.** A state folder in `/tmp` had been removed, and a stranger had made one whose `run.json` was a pipe.

**Cause.** Only recovery read that record by way of `trusted::open`.

**Fix.** Every reader does. The other files that the client reads lie in a folder that it has found private, or are named by the user.

**Cost.** None.

**Test.** `tests/defects/security/strangers-record-hangs-list`.
