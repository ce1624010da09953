# Callers of a forwarded port made a job read part of a shared file

**How it showed.** After `attach`, 1,100 calls to a forwarded port used up the client's 1,024 files. A read of a shared file failed inside the job, nobody was told, and the run gave a short answer with status 0.

**Cause.** Only `run` and `resume` raised the limit on files. The gateway took 1,024 connections whatever the limit was. The file server needs a descriptor for each reply, and passed on the failure to get one as `EIO`, past its witness.

**Fix.** Every client raises the limit. The gateway takes no more connections than half of it. A failure of the server itself is held and reported [like any other](share-listing-cut-short.md).

**Test.** `tests/defects/job/attach-out-of-descriptors`, and `crates/tools/forward/tests/many_callers.rs`.

**Cost.** Under a hard limit below 2,048 files, fewer than 1,024 connections are forwarded at once. The others wait.
