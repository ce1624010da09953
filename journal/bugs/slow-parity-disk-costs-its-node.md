# A slow disk under the second parity costs its node

**Who found it.** A separate review of protection and membership.

**How it showed.** Each write took 50 ms. The guest stalled, and the node was dropped.

**Cause.** A worker waited up to a second for each block, so a disk that took any block at all was waited for without end.

**First fix.** A full backlog must move by a quarter in a second, or the parity is given up. The node then reports no room for 5 s, so that the parity is planned elsewhere.

**Cost.** That asks 1 MiB/s of a small node's disk, and 16 MiB/s of the largest's.

## The first fix was not enough

The script still failed in two runs of eight. Each wait for the backlog was short, but a worker appends many blocks in a row: a whole epoch's, once the next epoch's first message comes.
A disk that took a quarter of the backlog each second was never given up, so the waits added up to more than a node may be silent.
One run each on four shared cores confirmed it. At 50 ms a write the watchdog found a hung worker and the guest stood still for 7.7 s. At 20 ms the node was dropped, and no parity had been given up.

**Fix.** To append never waits. A full backlog marks the disk as *behind*, and each of the three things that append stops taking on work, with no lock held:

| What appends | What waits |
|---|---|
| A commit | The node does not report the next epoch as staged. The commit is then slow, and epochs shrink as they do on a slow link. |
| The filling of a new parity | It asks for no more pages. A rebuild goes on, since it appends nothing. |
| A snapshot that is being read back | Its own thread, between records. |

The engine reviews the backlog every 2 ms meanwhile. A disk is stuck as before if it takes nothing, or less than a quarter of the backlog, in a second. It is now also stuck if it has been behind for 2 s,
since one large epoch could otherwise hold a commit for as long as it liked.

**Not chosen.** A shorter patience would cost sound disks their parity at every hiccup. To let a waiting worker go on beating would not help, since a cut waits for it, and the heartbeats for the cut.

**Cost.** The backlog can pass its size by the changes of up to two epochs and one window of reads. Epochs shrink until they commit in half a second, so that is about a second of the disk's writing, and `plan` does not count it.
A disk that stays behind for 2 s loses its parity even if it is moving. One that is just fast enough keeps it, and slows the guest as it did: at 2 ms a write the script's guest ran at about a ninth of its speed.

**Test.** In `tests/defects/protection`, `slow-parity-disk-costs-its-node`, and `parity-disks-of-any-slowness`, which failed in two runs of four before the fix.
In `memory`, `full_backlog_holds_up_no_append_and_is_behind_until_a_review`.

**Checked.** The script passed in 40 runs of 40, eight at a time on four cores, and the guest stood still for at most 1.2 s. So did one shorter run each at 2, 5, 10, 15, 20, 200 and 900 ms a write.
A guest that rewrote 512 MiB on six nodes of 300 MiB kept its parity through a loss and its repair, on a sound disk and on one where a write in 3,000 took 600 ms. In one run each it did as much work as before the fix.
With those hiccups, most nodes peaked 10 to 30 MiB higher than before the fix. After the loss, the node with the hiccups peaked at 444, 386 and 161 MiB, against 288, 269 and 200. Its share differs from run to run, and the two causes were not told apart.
