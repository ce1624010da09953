# The user's own program

**The problem.** Most assemblers come as x86-64 binaries or containers, and the guest answered one with "Exec format error". Packages were unpacked and their scripts never run,
so numpy, `java` and `cc` were missing their links after a build that had reported success. And a job could open only 1,024 files.

Times here are single runs on a machine with a load of 25 to 40 on 32 cores.

## Programs for x86-64

Debian's `qemu-x86_64` for riscv64 is 13 MB, before the libraries that most programs load. The default disk had 67 MB, and every run copies it before it boots.

- **Put them on the disk.** Every job would pay for what few need.
- **Have the client send them when it sees an x86-64 input.** It would miss a program in an archive or a shared folder, and one that `exec` starts.
- **Keep them compressed, and unpack them on first use.** Chosen. The archive is 4.6 MB, and the first program waits about 1.2 s. Leaving out iconv's legacy character sets, 6.3 MB, made the disk
  smaller than it was.

The kernel hands every program that is not for RISC-V to one script, which unpacks QEMU or names the CPU. The runner tells the kernel so while it waits for the job, so no boot waits for it.
The notice that a program is emulated goes by the console to the client, because a program's own stderr may be parsed or thrown away.

**A wrong guess.** We left QEMU's default CPU, so that any binary would run. Then minia took 383 s. The profile showed interrupts between vCPUs, and its two threads each slept about 12,000 times a second.
A CPU with AVX promises that aligned 16-byte accesses are atomic. RISC-V has no such access, so we take it that QEMU stops all other threads for each one. With `QEMU_CPU=Westmere`, which has no AVX, the cost went.

| On a genome of 100 kb, in seconds | riscv64 | x86-64, with AVX | x86-64, without |
|---|---|---|---|
| minia, 2 threads | 3.2 | 383 | 21 |
| minia, 1 thread | 3.5 | 72 | 25 |
| idba_ud, 2 threads | 2.4 | not run | 13 |
| idba_ud, 1 thread | 4.0 | over 100 | not run |
| gzip of the reads | 1.4 | 4.2 | 3.9 |

The x86-64 programs are Debian 12's and the others are Debian 13's. Most binaries that are given out choose their instructions when they start. One that needs AVX can have it with `--env`.

## Packages' scripts

- **Do what the scripts would.** That is how the default image is made, but each package has its own needs, and a miss is silent.
- **Run them in a chroot, with QEMU in user mode.** That needs root on the host, or a newer kernel than Debian 12's.
- **Boot a guest, and let dpkg install everything.** Chosen. It needs no privilege, and a script that fails ends the build. The guest runs on QEMU, so an image can be built before spanvm is.

The price is time and room. An image with `velvet` took 110 s, and one with Java, numpy and g++ 7 to 10 minutes. The installed system is cached apart from `--add`. It includes dpkg, Perl and the rest of
Debian's essential packages, so the default image, which needs none of their scripts, is still only unpacked. `make test-tools` checks the large image, and is too slow to be part of `make test`.

## The sysroot

The guest is Debian 13 and the cross compiler is Debian 12's, which prefers its own older C library even under `--sysroot`. So the sysroot has small commands that add `-B`. The test then found that Debian 12's
linker crashes when it links the newer static libraries. The sysroot therefore brings Debian 13's linker too, and runs it with its own loader.
