# A first x86-64 program needs root

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** A job dropped root's rights, and its first x86-64 program exited with 126.

**Cause.** The program's own process unpacked the emulator, which only root can do.

**Fix.** Any other user asks the runner, through an abstract socket that is found from any root. The wrapper of `chroot`, which unpacked it beforehand, is gone.

**Cost.** One more thread in the runner.

**Test.** `tests/defects/programs/first-x86-program-needs-root`.
