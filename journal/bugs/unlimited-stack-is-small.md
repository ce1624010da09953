# An unlimited stack is small for x86-64 programs

**This bug is open.** A separate review of real pipelines, tried as a new user would, found it.

**How it showed.** One that needed 50 MB died of SIGSEGV.

**Cause.** From reading: QEMU takes no limit for its default.

**Fix.** None was tried. [Two ways](../one-root.md#not-done) were weighed.

**Test.** `tests/defects/programs/unlimited-stack-is-small`, an expected failure.
