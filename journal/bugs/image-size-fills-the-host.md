# `image build` took a 64th of `--size` on the host

**Found by** a separate review of outside formats and the guards.

**How it showed.** `--size 200G` filled a disk with 2 GB free.

**Cause.** mke2fs allocated every inode table in order to clear it.

**Fix.** It is told that a new file is zeros already. The tables are marked as cleared, as before.

**Cost.** It takes e2fsprogs 1.47, which Debian 12 has.

**Test.** `tests/defects/programs/image-size-fills-the-host`.
