# A disk that fails reads gets the second parity for ever

**Who found it.** A separate review of the fixes to protection.

**How it showed.** One disk of six took every write of its second parity, and failed every read. Views followed each other without end, and each stopped the guest.

**Cause.** [The scrub](dead-parity-disk-goes-unnoticed.md) gave that parity up. The disk still had room and met every claim, so the next plan put the parity back on it.

**Fix.** A disk that loses its parity to a failed read for the second time rests, as a slow one does: it reports no room, and the parity goes to the other folders.
The rests are 30 s, 90 s, 210 s and so on, up to about two hours.

- The first failure earns no rest, since writing anew mends most damage.
- A first rest of 5 s was tried. The parity went back to the disk as soon as it was over, in three runs of three.
- A fixed rest was not built. Two such disks would take turns for ever, wherever a repair takes longer than the rest.
- A rest without end was not built. The node would have no room to spill until it was restarted, even on a mended disk.

**Cost.** The parity is made in vain at least once. A loss during a rest finds no room on that disk. The count of failures lasts until the node leaves the guest.

**Test.** `tests/defects/protection/unreadable-parity-is-made-for-ever`, and `disk_that_fails_reads_again_is_unfit`.
