# The last of a pair said `recovering` for ever

**Found by** a separate review of the clients' record.

**How it showed.** After `evict`, and until a node was added, the guest stood still with no limit. But its state was `recovering`, which the manual says to wait out, and the alert for a frozen guest cleared.

**Cause.** The survivor says that to its peers, so that one may join it, and the client passed it on.

**Fix.** `status` and the metrics call it `frozen`, by the predicate that `stop` uses. That removes a special case from `recover-disk`.

**Cost.** None.

**Test.** `tests/defects/protection/lone-survivor-says-recovering`.
