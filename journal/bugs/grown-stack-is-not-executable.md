# The grown part of an x86-64 stack is not executable

**Found by** a separate review of the fixes to containers.

**How it showed.** A program with an executable stack raised its own limit, called a nested function 50 MB down, and died of SIGSEGV. It runs on the host, and in the guest if its shell has raised the limit. It breaks P90, and is no regression.

**Cause.** `grow_stack` always asks for `PROT_READ | PROT_WRITE`. See [the stack](../x86-stack.md).

**Fix.** The new pages get the rights that the program's `PT_GNU_STACK` asks for. QEMU never passes that right to Linux, so the hook finds the headers by the auxiliary vector on the stack.

**Cost.** None.

**Test.** `tests/defects/programs/grown-stack-is-not-executable`.
