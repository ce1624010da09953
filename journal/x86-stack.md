# The stack of an x86-64 program

**The problem.** QEMU maps a program's whole stack as it starts, and answers a change of that limit with success and does nothing. A program that raised its own limit died of SIGSEGV, and so did one
whose x86-64 shell had raised it. A large first stack [broke `fork`](bugs/unlimited-stack-fails-a-fork.md).

| Option | |
|---|---|
| A QEMU that is built from source | It would reach no stored image. Not built. |
| Patch the comparison that drops the limit | It is spread over two places with the compiler's choice of registers, so it would fit one build. And the stack would not grow. Not built. |
| A stack that Linux grows, with `MAP_GROWSDOWN` | QEMU keeps its own table of pages. It refuses a system call's buffer outside that, and expects a mapping behind all that is inside. Not built. |
| A large stack for every program | An endless recursion would take all memory, and no longer end in SIGSEGV. Not built. |
| Hooks in four of the C library's wrappers | Chosen. |

The runner finds each wrapper by its eight bytes, and QEMU's `thread_cpu` by its symbol. If one is missing, QEMU gets no hooks and behaves as before. `programs/x86-stack-follows-its-limit` then fails, which is how a new build of Debian's would show.

QEMU still makes the call, without the new limit. The hook takes that from the program's registers and sets it. If the stack must grow, it maps the pages, and has the program repeat its call as an `mprotect`.
That enters them in QEMU's table, and returns the zero that the program expects. The hook on `mprotect` puts the three arguments back. A program that never changes its limit meets none of this.

**Wrong guesses.** We expected QEMU to look for the stack's place with a trial mapping, and it lets Linux choose. And a limit of a terabyte, once it was inherited, made QEMU abort: its own first thread takes that for its stack's size.
So such a limit is lowered until the program's stack has been mapped.

**What stays.** A stack never shrinks, and is at least 8 MB. One that a program raises itself gets at most an eighth of any limit on its address space or data. The old `setrlimit` call, which glibc has not made since 2.13, still does nothing.
