# `suspend` crawls once a guest has spilled

A separate review of the fixes to room and the gate found it.

**How it showed.** A guest of 256 MiB spilled after a loss, and got its node back. `suspend` then took 9 to 12 s, and 0.5 s after a resume. One of 900 MiB that had grown from three nodes
to six took 33 s. Before spill files gave room back, those took 1 and 2 s. The guest stands still meanwhile, and a shutdown or Slurm's time limit does not wait.
That was on ext4 with `discard` and no journal. With a journal and no `discard`, the first took 1.2 s.

**Cause.** Before it saves its share, a node retires every free frame beyond its claim, even if its folder has room to spare. `Spill::retire_beyond` takes one frame at a time:
it reads the page back if it is stored, and punches a hole of 4 KiB. The node was in that `fallocate` in 71 samples of 100.

**Fix.** A node whose folder has twice the room that the shares need gives no frames back. Any other sorts its free frames, and punches each run of neighbours in one call.

**Cost.** Free frames that lie between used ones still take a call each. A fault may wait for a run of up to 4 MiB.

**Test.** `tests/defects/stalls/suspend-crawls-after-a-spill` and `suspend-crawls-on-small-folders`.
