# QEMU or box64

**The problem.** Assemblers for x86-64 took 24 to 63 times their native time under Debian's QEMU, and the bar is 15. A program must also get its own libraries and its native answer.

Times are single runs on 100 kb with two threads, on two cores of a busy machine, with Zba, Zbb and Zbs. box64 is Debian 13's 0.3.4, with `BOX64_PREFER_EMULATED=1` and its exact settings for NaNs, rounding and x87.

| | Host | QEMU 10 | box64 |
|---|---|---|---|
| SOAPdenovo2 | 2.1 s | 36 s | 12 s, same contigs |
| Shasta | 1.2 s | over 40 s | 18 s, same contigs |
| SPAdes, MEGAHIT | 4.9 s, 2.7 s | run | Their Python dies when it first starts a program: box64 lacks `posix_spawn_file_actions_addclosefrom_np`. |
| The sum of 1/i to 100,000, in `long double` | `0x1.82e2652a3e722p+3` | the same | `0x1.82e2652a3e6eep+3` |
| 200,000 results of `log10` and `lgamma` | | those of the host with FMA hidden | others |
| stderr | | the program's | has lines such as `Warning, of_unconvert` and `lscpu: not found`, even with `BOX64_LOG=0` |

**Chosen: QEMU alone, and the bar is missed.** box64 is about three times as fast. But it always puts the guest's C and mathematics libraries in the place of a program's, and computes x87's 80 bits in 64.
Nothing shows beforehand which programs that changes, and a missing function shows only when it is called, which may be days into a job. So no plain rule could leave to QEMU just what box64 cannot run.
A list of programs that we had checked would hold only for those builds and inputs.

hifiasm is in neither Debian 12 or 13 nor conda-forge, and was not tried.

**What is left.** In Shasta and SOAPdenovo2, 35 to 39% of the time is in one page of QEMU's own code. The binary has no symbols; we take it for the lookup after each indirect jump and return.
Most of the rest is in QEMU's output, which our translator runs at 2.7 billion instructions a second on each core, so the count of instructions is what costs. In wtdbg2 and SPAdes the node
spends 63% of its time in translated code and under 10% in the interpreter, so translating twice is not the main cost. Even a free lookup would leave Shasta above 20 times.
Reaching 15 needs an emulator with box64's kind of code that runs the program's own C library.

**`/proc/cpuinfo`.** QEMU looks for every file under `QEMU_LD_PREFIX` first, which could give x86-64 programs a file of their own. But `/` and `/proc` would then be found there too, and Debian's
wrapper for wtdbg2 reads the file with a riscv64 `grep`. So one file that describes both CPUs is mounted over the kernel's.
