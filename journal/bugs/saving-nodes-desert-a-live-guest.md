# Nodes leave a guest that is being saved, although it could go on

**This bug is open.** A separate review of partitions and large clusters found it.

**How it showed.** A guest with two parities on five nodes was being suspended. Two nodes were restarted while a third was paused for a few seconds. One of the other two then left the guest,
so it was lost, and there was no snapshot either. With no suspension, the same faults only freeze it, and it goes on when the third wakes. That breaks P21, P64 and P168.

**Cause.** `Lookout::is_deserted` takes two replaced members as a sign that a suspension has ended, unless the guest could go on at once. Any third member that is silent for a moment
fills `awaited`, so the node leaves with `Parting::Deserted`, and its memory goes with it. Silence is thus taken for proof.

**Fix.** None was tried. The node could ask whether the guest can spare the replaced members alone, whoever else is silent.

**Test.** `tests/defects/protection/saving-nodes-desert-a-live-guest`, an expected failure.
