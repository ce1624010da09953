# An unlimited stack is small for x86-64 programs

**Found by** a separate review of real pipelines, tried as a new user would,.

**How it showed.** One that needed 50 MB died of SIGSEGV.

**Cause.** QEMU takes no limit for its default.

**Fix.** With no limit, [QEMU's prologue](../one-root.md#qemus-defaults) asks for seven eighths of the guest's memory, or an eighth of any limit on the address space or the data.

**Cost.** None. Only the pages that are used take memory.

**Test.** `tests/defects/programs/unlimited-stack-is-small`, and `emulators-defaults-hold-in-a-container` beside it.
