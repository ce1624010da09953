# `chroot --userspec` lacked the emulator

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** The first x86-64 program exited with 126.

**Cause.** The wrapper of `chroot` had been removed, and only root can unpack the emulator.

**Fix.** The wrapper is back.

**Cost.** Any `chroot` is reported as emulation, as before.

**Test.** `tests/defects/programs/chroot-as-a-user-lacks-the-emulator`.
