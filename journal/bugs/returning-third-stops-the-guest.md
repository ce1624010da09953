# The return of a third node stops a guest that ran on two

**Who found it.** A separate review of the fixes to room and the gate.

**How it showed.** A guest of 512 MiB on three nodes lost one, and the other two had no room to mirror it. It ran on, and its output flowed. When the third came back, output
stood still for 10 s on links of 65 MB/s, and after five seconds so did the vCPUs. That grows with the guest, and breaks P20. Before the gate waited for room, the longest wait was under 2 s.
If the third node's folder is full too, the guest stays stopped. That node cannot be drained, and killing it lets the guest go on.

**Cause.** `Ledger::gate` exempted a pair only until the first commit with three members. The guest is then no less safe than it was, but waits until all parity has been made.

**Fix.** [A pair has no exemption](stdout-on-two-nodes.md) that could end. A mirrored one stays mirrored through the join, so its output flows. One with no room is already waiting, and the third node ends that wait.

**Test.** `tests/defects/stalls/returning-third-stops-the-guest` now has a pair with room, since only that speaks. `protection/pair-without-room-speaks` has the old case.

**Cost.** The guest of the old case is silent from the loss on, unless it has `--unprotected-output`.
