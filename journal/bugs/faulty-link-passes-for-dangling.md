# A file server's fault made a shared link lead nowhere

**How it showed.** A link in one share led into another whose mount was dead. The job was told that there was no such file, and the run exited 0.

**Cause.** The client follows a link on the host to find its target in the guest, and took any error on the way for a dangling link.

**Fix.** Only the errors that truly end a path count as that. Any other is [held and reported](share-listing-cut-short.md).

**Test.** `tests/defects/job/faulty-link-passes-for-dangling`.

**Cost.** The path is resolved once more for each link that is read, which was not measured. `ls -l` on such a link now stops the client too.
