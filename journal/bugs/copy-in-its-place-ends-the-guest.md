# A copy in the state folder's place ended the guest

**Found by** a separate review of the changes to the client.

**How it showed.** A live state folder was renamed, and a link to its copy took the name. The client said that every node had died, and killed three sound ones.

**Cause.** It judges local nodes by their locks, and those in the copy were free.

**Fix.** [The binding](old-client-ends-the-next-run.md) covers the folder's device and inode too. The client exits with 125, and the guest goes on from the original.

**Cost.** None.

**Test.** `tests/defects/stored/copy-in-its-place-ends-the-guest`.
