# Protection never returned after a node had no room for a replica

**How it showed.** After a loss, the node that was to take the replica had no room. If any vCPU had stalled meanwhile, the guest stayed unprotected for good, though another node had room.

**Cause.** The recovery grace puts planned views off while a repair is under way, and counted the unfilled disk as one. So the view that would have ended the repair never came.

**Fix.** An epoch's report, and so the grace, now speaks only of memory. Fills are [told to the log](full-disk-then-one-loss.md) apart, and one that fails is given up at once.

**Test.** `tests/defects/cluster/declined-replica-never-moves`; acceptance: `new_replica_whose_disk_is_full_moves_to_another_member`.

**Cost.** A fill no longer counts as a repair for the limit on dirtying, or for the choice between gathering and spreading. That was not measured.
