# `chroot --userspec` lacked the emulator

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** The first x86-64 program exited with 126.

**Cause.** The wrapper of `chroot` had been removed, and only root can unpack the emulator.

**Fix.** The wrapper is back.

The wrapper has gone again, since [the runner now unpacks it for any user](first-x86-program-needs-root.md).

**Cost.** None.

**Test.** `tests/defects/programs/chroot-as-a-user-lacks-the-emulator`.
