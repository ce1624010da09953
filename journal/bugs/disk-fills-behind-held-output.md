# A write waits for held output, and then for the devices' full disk

**How it showed.** In [the ninth check](../ninth-check.md)'s `own-copy` scenarios, as P153, a node with no replica died and the devices' disk then filled, which leaves two good copies. Writes waited 5.0 to 5.9 s, in three runs of seven, and 6.1 s in a later one.

**Cause.** Two waits come in a row. Output is [held](stdout-while-unprotected.md) until about 3.3 s after the loss. A write that comes only then finds the disk full, which is given 1.2 to 1.4 s before its copy is given up.
The hold leaves 1.4 s for everything that follows it.

**Fix.** With [a second parity](../second-parity.md), output does not wait for the repair, and the hold is gone.

**Test.** `tests/defects/stalls/disk-fills-behind-held-output`. An `exec` that begins at the loss takes 2.9 s. Behind the hold it took 4.7 to 5.1 s, and over 5 s in 3 runs of 6. With no full disk it took 3.6 s.
Two earlier scripts had 2.6 to 4.9 s in six runs each, and were not kept.
Since [zeros became holes](formatting-fills-the-nodes.md), its block has a byte in every 16 KiB, and it takes 2.4 to 3.9 s on a loaded machine. A block of noise, which fills the slow link, took 2.6 to 5.2 s.
Two at once on four cores took over 5 s in 3 runs of 27, and in 8 of 26 before that change. The three that were looked at had noticed the loss only after 1.5 s, and given the copy up after 3.5.

On four cores of its own, as `make test` runs it, six runs took 2.4 to 3.0 s, and all noticed the loss after 0.4. With keepalives made to count for nothing, three took 3.5 to 3.7 s, of which the full disk's patience was 1.1 to 1.5.
The loss comes 3.2 to 4.4 s after the start, and keepalives count only once a peer has been heard for 3 s. So a quicker boot would take the slow way too, and still have over a second to spare. Nothing was changed.
