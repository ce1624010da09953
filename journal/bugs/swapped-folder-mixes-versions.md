# A shared folder that was swapped gave files of two versions

**Found by** a separate review of the clients and connectors.

**How it showed.** After `mv db db.old; mv db.new db`, a `tar` that had the folder open got one file of each, with status 0.

**Cause.** A folder's node followed from its path alone.

**Fix.** A node now stands for one folder, by its inode and time of birth. Another takes that node only if it has every name and byte that the guest has had there, as a copy does. Otherwise it gets a new node, and the old one is stale. Putting the inode in every folder's number would have been simpler, but would have stopped each guest that is resumed beside a copy, or that an earlier build suspended.

**Cost.** The ledger has an entry for each folder. A copy is read as far as the guest had read it. A job that tests a name in a swapped folder can now meet [moved-folder-stops-client](moved-folder-stops-client.md). If the ledger is lost, as in a power cut of the client's machine, any folder passes, as before.

**Test.** `tests/defects/connectors/swapped-folder-mixes-versions`.
