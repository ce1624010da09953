# A disk is given back only on proof that its copy is the newest

**Problem.** Recovery took any copy that nothing showed to be stale. Three reproducers made it give an old disk: [a lost node's folder](bugs/stale-folder-alone.md),
[one node that a forced stop had reached](bugs/forced-stop-reaches-one.md), and [a copied state folder](bugs/copy-beside-a-suspended-guest.md).

**Options.**

| Proof | What became of it |
|---|---|
| Nothing shows the copy to be stale | The old rule. It fails all three. |
| All three replicas | Tried first. A loss at the very end of a good run gave 125, with `--disk` not written back. |
| Two replicas | Not enough with five members, if two can be lost together. Their two folders agree, and are stale. |
| One replica and other members' records | A member with a full disk records no view and holds nothing up, so its old record proves too little. |
| All replicas, or two and too few others to go on, or one of the view in which the client saw the end | Chosen. `Evidence::newest_copies` decides it. |

No set of folders exposes a copy of all of them, so the client also notes a *generation*: the newest view and the last confirmed write. An extended attribute of `--disk` would
leave no extra file, but NFS 3 has none. So it is one sector beside the file, written over in place, which leaves no draft and needs no new room. A resume notes it before any node runs.
While a guest writes, a thread notes it at each heartbeat, five times a second at most.

The generation needs a stamp that never goes back. A guest that was resumed and suspended with no write between had its stamps reset to zero, so they are now merged.

**Cost.** A lone replica after a loss of all power needs `--stale`, although it has every write. A guest that writes costs its client up to ten small syncs a second.
A backup that includes the generation takes [witnesses](witnesses.md).
