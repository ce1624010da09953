# Results ignored the umask and the folder's group

**Found by** a separate review of the clients and connectors.

**How it showed.** Under umask 077 every result could be read by all, even one that replaced a private file. New folders lost the set-group-id bit.

**Cause.** The client set the guest's mode on each file and folder.

**Fix.** Folders are just made, and files get only the rights that a file made in `--out` can have. A group or others that had no right to the file that is replaced get none.

**Cost.** A result is narrower than in the guest if the umask says so.

**Test.** `tests/defects/security/results-ignore-umask-and-group`.
