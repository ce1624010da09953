# Shutting servers down in turn loses a tight guest

**This bug is open.** It was found by a separate review of plans, room and parities.

**How it showed.** A guest all but filled the RAM of ten nodes, on folders of the size that `plan` names, with no fault. The nodes got SIGTERM 4 s apart. They left one by one,
the rest had no room for a snapshot, and the guest was lost. Three that leave before the rest get the signal are enough, and two are not. Linux was lost in the same way.

**Cause.** From the logs and from reading: each drain is refused, and `can_excuse` asks only whether the guest survives that loss, not whether the rest could still be protected or saved.
A suspension is tried only after that, when it no longer fits.

**Fix.** None was tried.

**Test.** `tests/defects/protection/staggered-shutdown-loses-a-tight-guest`, an expected failure.
