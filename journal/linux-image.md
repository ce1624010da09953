# The Linux image

> **Later.** An image with more packages now has their scripts run: see [own-programs.md](own-programs.md).

**The problem.** The guest must be stock Debian, build on a fresh machine without root or emulation, and be cheap to start: every
run copies the root disk to its replicas before the guest boots.

**Fetching.** The usual tool is `mmdebstrap --variant=extract`. We did not try it for the image. It is apt plus `dpkg-deb` underneath, and
calling those ourselves takes thirty lines, needs no user namespace, and leaves the `.deb` files where they can be cached. apt checks the
signatures either way. `fakeroot` makes root the owner of the files when an ordinary user builds; a build as `nobody` confirmed it.

**What goes in.** The first package list took every dependency. `abyss` needs Perl and Open MPI, and `idba` needs Python, all for helper
scripts that the three commands never run. Perl alone was 55 MB, and the installed sizes came to roughly 200 MB. Taking the three packages
alone, with the four libraries that their programs link, and leaving out manuals and translations, gives a disk with 67 MB of data. The price is
that `abyss-pe` does not work unless `abyss` is named on the command line, which brings its dependencies.

**The file system** is 16 GiB, so that `/job` has room, and nearly all holes. It has no journal, because no run boots from a disk that
another has used. Its inode tables are marked as cleared (`lazy_itable_init=0`, then copied sparsely), or the guest would write zeroes
to them in the background, and each write would be replicated.

**The kernel.** `allnoconfig` drops an option silently if its dependencies are off, so the build fails unless every line of `kernel.config`
is in the result. 9P is out, since no device offers it. It compiled in 58 s on 32 cores (13 CPU-minutes).

**Times.** With the kernel cached, the first image took 36 s; with everything cached, `make linux` takes 0.8 s. In a minimal Debian 12
chroot with only `make` and Rust, `make` took 5 min 48 s on ten busy cores, package installs included.

**What went wrong.** The console's shell first had no job control: under busybox's init it was not a session leader, so it could not
take the terminal. It needed `setsid`. And the genome is under `/usr/share/doc`, which small Debian systems tell dpkg to skip, so
`scripts/install-packages` tells dpkg to keep that one path. The chroot above skipped `/usr/share/doc`, to check this.
