# Two stale folders of four passed for proof

**Found by** a separate review of the operator's tools.

**How it showed.** One replica's disk failed and another's node died. The guest wrote on to the other two. When those died, `stop --force` wrote back the first two's disk, with status 0.

**Cause.** The records of half of the members were taken to rule out a later view. But a member whose disk has failed stays in later views, and records none.

**Fix.** The members that were not heard must be too few to keep a write. A replica's record without its copy no longer counts towards "all replicas". Live members do know their view, so a client that ends a run notes what they say.

**Cost.** With two folders missing, of which one had a replica, and no live members, the disk takes `--stale`.

**Test.** `tests/defects/stored/two-stale-folders-pass-for-proof`, `live_members_prove_the_disk_when_two_servers_stay_away`, and [the search](../searching-the-proof.md).
