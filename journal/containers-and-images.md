# Containers, and images from an installed copy

**The problem.** Users have SIFs and saved Docker images, and had to unpack them and copy their variables by hand. Only a checkout could add a package, and nine took 14 minutes.

## Who reads a container

- **The client.** It would need room for the unpacked files, could not keep their owners, and would parse strangers' archives on the host.
- **The guest.** Chosen. Its kernel mounts a squashfs where it lies, and overlayfs joins layers. `siftool` finds the file system in a SIF, `jq` reads manifests, and `tar` unpacks layers.
  They stay compressed until they are needed, and add 2 MB to the 70 of the disk. The kernel grew by 0.35 MB, and a boot takes as long as before.

`umoci` unpacks OCI layouts but not Docker's archives, which would need `skopeo` too. So the only format that we read ourselves is the name of a whiteout.

The container is copied and not shared, because a job that pages its program in from a share stops whenever the client is away.

## Opening a container once

A tar of 300 MB took 72 s on every run: to copy it in, to check it and to unpack it, all under protection.

| Option | |
|---|---|
| Keep it opened on the nodes | They would need a store that outlives runs, with its own room and repair. |
| Have the guest pack a squashfs | It has no `mksquashfs`, and the result would still be copied in, which took 25 s. |
| **A guest on the client's machine unpacks it onto a copy of the image's root disk** | Chosen. Later runs boot that as their image, and nothing else differs from an unpacked root. |

An entry is named after the archive's content and the image's file. If one cannot be made, the job's own guest opens the container as before, and says what is wrong with it. A SIF is still copied in on every run.

## Where a build's time goes

Single runs, on one core. An installed copy has no QEMU, so dpkg now runs on spanvm.

| | Packages | Time |
|---|---|---|
| On spanvm | SPAdes and wtdbg2 for x86-64 | Stopped at 345 s, of which 250 were the emulated Python compiling its modules |
| With `py_compile` doing nothing, and the host compiling afterwards | nine | 329 s. Merely starting `py3compile` and `py3clean` took 10 to 20 s for each package. |
| With those two doing nothing either | nine, downloaded before | 111 s |

The first two rows include about 25 s of downloads. SPAdes could not be installed at all, because apt takes a package for any CPU, such as `python3-joblib`, to be riscv64's. We mark such packages `Multi-Arch: foreign`.
