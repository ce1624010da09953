# Nodes leave a guest that is being saved, although it could go on

**Who found it.** A separate review of partitions and large clusters.

**How it showed.** A guest with two parities on five nodes was being suspended. Two nodes were restarted while a third was paused for a few seconds. One of the other two then left the guest,
so it was lost, and there was no snapshot either. With no suspension, the same faults only freeze it, and it goes on when the third wakes. That breaks P21, P64 and P168.

**Cause.** `Lookout::is_deserted` took two replaced members as a sign that a suspension has ended, unless the guest could go on at once. Any third member that is silent for a moment
filled `awaited`, so the node left with `Parting::Deserted`, and its memory went with it. Silence was thus taken for proof.

**Fix.** A guest that may lose two members is left only once three are replaced. No node leaves a guest that awaits nobody, such as the survivor of a pair.

**Test.** `tests/defects/protection/saving-nodes-desert-a-live-guest`.

**Cost.** A node that has missed the end of a suspension stays until a third node has been restarted, which a resume needs anyway.
