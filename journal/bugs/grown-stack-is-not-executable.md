# The grown part of an x86-64 stack is not executable

**This bug is open.** A separate review of the fixes to containers found it.

**How it showed.** A program with an executable stack raised its own limit, called a nested function 50 MB down, and died of SIGSEGV. It runs on the host, and in the guest if its shell has raised the limit. It breaks P90, and is no regression.

**Cause.** From reading: `grow_stack` always asks for `PROT_READ | PROT_WRITE`. See [the stack](../x86-stack.md).

**Test.** `tests/defects/programs/grown-stack-is-not-executable`.
