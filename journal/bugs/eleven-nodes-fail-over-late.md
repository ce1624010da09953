# Among eleven nodes, the loss of large packets to one paused the guest for 7 s

**How it showed.** Large packets to the ninth of eleven nodes were dropped, and those from it were not. The first roll call failed, and the second came 4 s later.

**Cause.** On a link that does not keep the full rate, any heartbeat of the suspect's that came behind a probe kept a member from confirming, for the life of the call. That proves one direction only.

**Fix.** Only the suspect's answer to this very call counts. The call reaches it behind a probe and the answer comes behind one, so that proves both directions. The heartbeat's `follows_probe` is gone.

**Test.** `tests/defects/stalls/eleven-nodes-fail-over-late`, which now pauses for 2.8 s, and `member_that_gets_no_large_packets_is_replaced_within_four_seconds` in `membership`, on 4 to 256 nodes.

**Cost.** The heartbeat has a new format. A node that hears nobody, and is heard only by members that are no relays, is now evicted where it used to freeze the guest.
