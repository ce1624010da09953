# A node that was told to stop left just after another had died

**How it showed.** One of three nodes got SIGTERM, and another was killed 1.3 to 1.7 s later. The first left as well, and the guest was lost.

**Cause.** The log [excused](sigterm-ends-unprotected-guest.md) the first node before it had noticed the death, and an excuse held whatever came after.

**Fix.** An excused node leaves only while no member is late and the guest can still spare it. Otherwise it goes on as one that is not excused, and here has the guest suspended.

**Test.** `tests/defects/cluster/sigterm-beside-a-kill`.

**Cost.** None that was seen. A member is late after 0.6 s, so a death within that time before the node leaves is still a second loss, as is one just after.
