# Shutting servers down in turn loses a tight guest

It was found by a separate review of plans, room and parities.

**How it showed.** A guest all but filled the RAM of ten nodes, on folders of the size that `plan` names, with no fault. The nodes got SIGTERM 4 s apart. They left one by one,
the rest had no room for a snapshot, and the guest was lost. Three that leave before the rest get the signal are enough, and two are not. Linux was lost in the same way.

**Cause.** From the logs and from reading: each drain is refused, and `can_excuse` asks only whether the guest survives that loss, not whether the rest could still be protected or saved.
A suspension is tried only after that, when it no longer fits.

**Fix.** The ledger excuses a member only if, in the view that its loss would make, every other folder has room for its files and its share of a snapshot.
Otherwise the member stays and has the guest suspended. Where a suspension is known to be in vain, since a disk is bad or the same members have failed at one, it is excused as before.

**Cost.** On folders that are too small for that, SIGTERM to one node that cannot be drained suspends the guest, where it used to run on. The room is reckoned for a guest that has touched all its memory.

**Test.** `tests/defects/protection/staggered-shutdown-loses-a-tight-guest`, and `member_is_excused_only_if_the_rest_could_save_the_guest` in `membership`.
