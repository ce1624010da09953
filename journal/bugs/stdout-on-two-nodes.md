# Output leaves unprotected where protection cannot be back in five seconds (open)

**How it showed.** One of three nodes is lost, the guest answers, and the loss of a second takes the state behind the answer. The same holds for a guest that
is too large to repair in about two seconds, for one with no room for its parity, and after a failover that has itself used up the time. A freeze during a hold uses it up too, since no node can tell
how long ago the fault was healed.

On a busy host a small guest is slow to repair too: [the eighth check](../eighth-check.md) lost one of 192 MiB in this way.
In [the ninth](../ninth-check.md), guests of under 450 MiB spoke unprotected after every loss in `slow`, on links of 3 ms and 65 MB/s, and in `spilled`.

**Cause.** Two promises meet. Output must survive one more loss, and must come within five seconds of this one. [It is held](stdout-while-unprotected.md) wherever both can be kept.

**Fix.** None is possible with one parity, and a second does not fit.

*On two nodes,* the survivor of a second loss cannot tell it from a cut link, so it may not go on, whatever it holds. Protection returns only when somebody adds a node, which has no bound.

*To hold always* makes the pause as long as the repair. With the limit taken out, that was 1.7 s for 1 MiB of written memory, 2.5 s for 2 GiB, 3.7 to 4.3 s for 4 to 8 GiB, and 5.4 s for 16 GiB, on loopback.
A guest of 60 GiB was protected after 120 s ([scale.md](../../docs/scale.md)). For 1,536 GiB on 8 to 10 servers, `spanvm plan` has 330 to 384 GiB cross the busiest link: at least 113 to 132 s at 25 Gbit/s, and 28 to 33 s at 100.
No repair can be quick enough. The lost server's 152 GiB or more must be stored anew, and in the 3.4 s that detection leaves, nine links of 100 Gbit/s would have to
carry the 1,216 GiB from which it is computed. They carry 356.

*A second parity* would leave the guest protected after one loss. It was worked out, and not built. With even stripes over N servers, each holds 1,536 / (N - 2) GiB where it now holds 1,536 / (N - 1):

| Servers | Memory and parity on each now, by `spanvm plan` | With a second parity, at least | The same after a loss |
|---|---|---|---|
| 10 | 172 GiB | 192 GiB | 219 GiB |
| 9 | 192 GiB | 219 GiB | 256 GiB |
| 8 | 220 GiB | 256 GiB | 307 GiB |

With `--node-memory 184G` a node keeps at most 172 GiB of that in RAM, and a server of 192 GB cannot give it more. So ten servers, the only number on which the guest fits in RAM, would have it on disk from the start.
Every change would go to two holders, which doubles the bulk lane's traffic.
It would also need two backups of each checkpoint, five voters, and a rebuild that can go on through a second loss. That is a feature for clusters with room to spare, and it would not help three nodes.

**Test.** `tests/defects/cluster/stdout-on-two-nodes`, an expected failure.
