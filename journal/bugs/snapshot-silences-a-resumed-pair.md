# Its own snapshot silences a guest that is resumed on two nodes

**This bug is open.** It was found by a separate review of the fixes to pairs and room.

**How it showed.** A guest of 512 MiB was suspended on three nodes with folders of 450 MiB, and resumed without one, as `docs/usage.md` allows. It showed nothing more.
The mirror needed 270 MiB in each folder, and would have fitted but for the snapshot's 255 MiB. The same pair speaks after a loss with no suspension, and so did this one
before [the gate applied to pairs](stdout-on-two-nodes.md). `status` asks for a node.

**Cause.** There are two. A snapshot frees its room once it is spent, and `spending.rs` asks for that only when the gate has released output or a write, while the gate waits for that room.
And a pair gets its mirror in the failover's view or never, since the planner makes no view of two members. With both folders grown to 900 MiB, the guest stayed silent.

**The attempt.** The snapshot was spent as soon as the guest lacked room. The script still failed, for the second cause. And when both nodes were then killed and restarted, `resume` refused, where without the change it goes on.
Planned views for a pair would mend the first result, and not the second. The mirror and the snapshot do not fit together, so every way from one to the other passes through a time with neither, in which one
killed node loses a guest that had been saved. So the change was dropped, and the guest waits for a node.

**Test.** `tests/defects/protection/snapshot-silences-a-resumed-pair`, an expected failure.
