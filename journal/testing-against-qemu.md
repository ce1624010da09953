# Judging the CPU by QEMU

## The problem

The interpreter is the oracle for everything after it, so it needs a judge that shares none of its code. Comparing
registers at the end of a random sequence is weak: most wrong results are overwritten, and values decay to zeros and NaNs.

## The choice

A random program stores every result, every set of floating-point flags and every trap in logs in its own RAM. QEMU's RAM
is a shared file, so the comparison is of two byte arrays, and a difference names the instruction that caused it. No
debugger protocol is involved. Twenty-odd lines of machine-mode code stand in for firmware, since OpenSBI would emulate
some of the traps under test.

Operands are reloaded from a pool of corner cases. Each case of 40 instructions picks a mode, Sv39, Sv48 or no paging, an
ASID and `sstatus`, replaces a random page-table leaf, and fences in a random way. Each program runs eight times on
different operands.

The test runs 14,904,056 random instructions, from 1.86 million places, and 10,299,547 of them complete without a trap.
It asserts that each of 236 opcodes completed at least 1,000 times (or trapped, for `ecall` and `ebreak`), and that all 11
possible exceptions and 3 interrupts occurred. It takes about 70 s on a busy host.

## What it found

No fault of the interpreter's, and three places where QEMU 7.2 departs from the specification:

| QEMU 7.2 | What the test does |
|---|---|
| A misaligned load from an address with nothing behind it has its `stval` rounded down. | Accepts exactly that. |
| An AMO on such an address raises a *load* access fault. | Accepts exactly that. |
| `csrrs` and `csrrc` skip the write when a register other than `x0` holds zero. It showed as `sstatus.FS` staying clean. | Draws no such operand. The cause is inferred: the difference went away. |

Since it passed so easily, faults were planted to see whether the tests can fail. All four were caught, each within 4 s:

| Planted fault | Caught by |
|---|---|
| `fmin` and `fmax` ignore the sign of zero | the first random program |
| A fence ends only 4 KiB of a superpage | the first random program |
| `lr.aqrl` has no host fence | the store-buffering test, whose unfenced control showed 6,864 to 34,280 reorderings in 131,072 steps |
| Forgetting a page stops at the first entry of its chain | the same random programs with pages taken away (1.19 million misses) |

## What it cannot judge

QEMU 7.2 has no Zawrs or Zicboz, so `wrs.nto`, `wrs.sto` and `cbo.zero` have directed tests only. So do an SC that
faults, a supervisor's `ecall`, and interrupts sent from outside. The counters' values, and CSR bits in which the two
machines may legally differ, are not compared.
