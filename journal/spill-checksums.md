# Checking the spill file

**The problem.** Frames beyond the budget were a mapped file. The host paged them in unseen, so whatever the disk returned reached the guest, a parity or a rebuild. A read error was a SIGBUS with no message. We
overwrote one node's file under the toy's `memory`, and the guest read the junk.

| Option | |
|---|---|
| Checksums in the vault, wherever it uses a page | Not built. A vCPU writes its own node's home pages directly, and copies, undo and lanes' buffers spill too. One forgotten path would be a wrong answer. |
| Leave it to the file system | ext4 and XFS do not check data. |
| `userfaultfd` with threads that serve it | Not built. Each fault would cost two context switches, on cores that are all busy. |
| **Page the frames ourselves, in the thread that touches one** | Chosen. Nothing outside the pool changes, and no access can miss the check. |

A frame that is not in RAM is absent, and touching it raises a signal. The handler reads the page, compares its checksum ([at first a CRC](bugs/crc-passes-an-old-block.md)) with one that never left RAM, and only then makes it present. So a write that the disk lost
or misplaced is noticed too. On any error the node logs the reason and exits, and the cluster rebuilds its memory as after any loss. Mending one page from parity was not built: copies and undo have no parity,
and a disk that has returned one wrong page should not be given more.

`userfaultfd` makes the frames absent, and needs Linux 5.11 but no privilege. Many containers forbid it, so the fallback maps single pages. That works everywhere, but keeps at most 64 MiB of the file present.

**The price.** The host's cache could use all free memory for the file. Now only the pool's own cache is reached without a fault: 1/32 of the budget if the guest began partly on disk, otherwise 1/256, and at least
4 MiB. The host still caches the file behind that. Frames leave in the order in which they came, since we cannot see which are used. The checksums take 8 bytes for each page.

The toy's `memory` on eight nodes, with 50 MiB of each node's memory in its file, made 796, 763 and 508 steps in 10 s before, and 280, 334 and 336 after, turn about on a very busy machine. So **a guest that
sweeps over its file runs at about half of its old speed.** That host had the RAM to cache every file, which a full server has not. A guest that fits in RAM pays nothing. Paging several frames at a time has not been tried.

**Not covered.** Damage to a page that is never read again goes unnoticed, and harms nothing unless another node is lost first. The rebuild then reads it and stops this node too, so the guest freezes
where it would have gone on with a wrong page. Nothing scrubs the file.
