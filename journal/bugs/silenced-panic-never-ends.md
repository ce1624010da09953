# A silenced kernel that panicked early left the run waiting

**How it showed.** With `--append "mem=16M loglevel=0"`, `spanvm run` never ended.

**Cause.** An [early panic](many-nodes-never-boot.md) was noticed by its message, and this kernel prints none. It had not read
`panic=-1` yet, so it spun.

**Fix.** An image's kernel is built with `CONFIG_PANIC_TIMEOUT=-1`, so every panic resets the machine, which ends the run. The
message is still quoted if there is one.

**Test.** `tests/defects/hangs/silenced-panic-never-ends`.

**Cost.** An image must be built again to have this. A kernel from elsewhere is still noticed only by its message.
