# One root for a container, and no shell before a job's program

**The problem.** Sixteen reproducers had three causes. Each command in a container got a root of its own, made of mounts. Shell scripts stood between a job and its program. And layers were stacked by our own rules, unchecked.

## The root

| Option | |
|---|---|
| A new folder on the disk for each command | It kept the files, and was in d2fd8cd6. A second command still lacked them. |
| An overlay for every form | Overlayfs does not notice changes under it. A job that edits its own unpacked container between two commands would read old files, with status 0. Not built. |
| A folder that can be written is its own root, and the rest get an overlay | Chosen. Writes in such a folder already landed there. |

Mount points are now made in that root. One for a file is a socket, so that neither `cp` nor the search for a job's work takes it for an empty file.

Our first form left a share's overlay mounted, and renamed what stood in a mount point's way. A separate review broke both within minutes: see [shared-container-goes-stale](bugs/shared-container-goes-stale.md) and
[container-on-a-disk-loses-its-links](bugs/container-on-a-disk-loses-its-links.md).

## Links

| Option | |
|---|---|
| Enter each container again at the job's end, and follow links there | Built, and removed. It delivered a link to `$HOME`, but a second entry is not the first: mounts are gone, disks are read-only, and shares need a client. The review found five bugs in it. |
| Keep each command's mount namespace | Its mounts would outlive the job's own `umount`. Not built. |
| Note what each command was shown, and leave out a link that may have led into a container | Chosen. It mounts and writes nothing at the end. Such a link gives 125, and the disk is kept. |

## Variables

`in-container` and the handler of foreign programs are in the runner. Only Apptainer's scripts need a shell. It runs as a child, and reports its variables before and after them.
Taking only the difference keeps what a shell drops or resets at its start, such as `IFS` and names with a dot.

## Layers

[containers-and-images](containers-and-images.md) rejected umoci because it reads no Docker archive. But a layout that links to an archive's layers is four lines, so umoci now applies the layers of every saved image.
That also mends a hard link into a lower layer, a folder that becomes a link, and a path through a lower layer's link.

On two cores of a busy machine, `true` in an image of 115 MB, 40 compressed, took 14.3 s, against 9.0 at f15e914. In a tiny one it took 2.9 and 3.5 s, against 3.9 and 3.8, since the emulator is no longer unpacked.

`open-container` stays in the image, beside the programs that it needs. The runner keeps `whiteouts.c`, since stored images of format 2 call it.

## QEMU's defaults

The emulated CPU was a variable that `env -i` dropped, and an unlimited stack was small. binfmt_misc passes no options.

| Option | |
|---|---|
| A launcher before QEMU | It could get QEMU's file in any root through a second binfmt_misc entry, but every x86-64 process would have the launcher's name in `ps`. Not built. |
| A QEMU that is built from source | It would mend [the limits](bugs/x86-limits-ignored.md) too, but in no stored image, and `image build` would need a cross compiler. Not built. |
| A prologue in QEMU's own file | Chosen. The runner adds it as one more ELF segment when it unpacks QEMU. It puts options before the kernel's arguments, so the program's variables and name stay its own. |
