# Zeros that the guest wrote took room on every replica

**Found by** a separate review of what users store.

**How it showed.** BusyBox's `mke2fs` writes every inode table. An empty file system of 8 GiB took over 128 MiB on each replica, and one of 2 TiB filled a machine.

**Cause.** A replica stored whatever it was sent, although it reads zeros from a hole.

**Fix.** The primary turns each run of 32 KiB of zeros or more into a hole, which neither travels to the replicas nor takes room.

**Cost.** A guest cannot reserve room on the nodes by writing zeros. A write that later lacks room waits, as any other does.

**Test.** `tests/defects/stored/formatting-fills-the-nodes`.
