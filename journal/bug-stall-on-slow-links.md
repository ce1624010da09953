# On slow links, a guest stands still for over 5 s around a loss or a rejoin

**This bug is milder, but still open.** A later run of its script, on a busy machine, had a synced file wait 5.1 to 6.0 s after four of ten faults.

**How it showed.** With round trips of 3 ms at 65 MB/s, and a busy table larger than a node, vCPU 0 or a stream stood still for 6 to 11 s.

**Cause.** The gathered vCPUs followed room. They left the devices' node for any other that had twice its room, which a newcomer always has, and which changes all through a rebuild. So they
moved two or three times for each fault, each time to a cold cache, and ended where every interrupt of a device costs a dozen round trips. Staging and seeds also made commits and misses slow.

**Fix.** On a slow link the vCPUs stay with the devices, unless another node has more cores. [Shares and hurried commits](bug-writers-stall-the-guest.md) pace the rest.

| The longest wait, s | Seed 5 | The script |
|---|---|---|
| With shares and hurried commits | **8.0** | **9.3** |
| And with the vCPUs kept by the devices | 3.6 | 4.7, 4.0 |

**Test.** `tests/defects/stalls/stall-on-slow-links`, which is an expected failure, and `on_a_slow_link_the_vcpus_join_the_devices_however_much_room_there_is_elsewhere`.

**Cost.** Where a round trip takes a millisecond or more, which a loaded host also causes, a hub's larger cache is not used. A job whose busy memory fits only there will be slower. That was not measured.
A cluster whose nodes have unequal cores can still move the vCPUs away from the devices.
