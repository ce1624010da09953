# A guest could fill the client's memory with requests for shared files

**How it showed.** A kernel that reset its device after every 256 requests made the client of a 64 MiB guest pass 500 MiB.

**Cause.** The client relied on the board's bound, but a reset abandons requests that the client has already queued.

**Fix.** The client holds its queue of requests, and that of replies, to the board's own bounds, and drops the oldest. Whatever exceeds them is from before a reset, or from an earlier session, so no request that the guest waits for is lost.

**Test.** `tests/defects/security/share-requests-pile-up`, in which the client now has 22 MiB, and a unit test in `crates/tools/client/src/host_files.rs`.

**Cost.** None.
