# Status 0 means a whole answer

**The problem.** A separate review of `a5f9634` found eight ways in which a job lost a result or got the wrong input, most of them with status 0.
Each came from a guess: that a process was a daemon, that a folder was a container, or that nobody wanted a link, a time or a failed job's disk.
Their scripts are in `tests/defects/job`, from `linked-result-destroyed` to `resting-writer-with-a-fifo-killed`.

## Leftover processes

The runner judged each process by its descriptors, session, system call and timers, in 650 lines. Every refinement had opened another case, and
[a late writer can act just like a daemon](bugs/looping-opener-killed.md) for as long as it is watched. Failing both had been tried, and undone because no way was left
to leave a daemon behind. `--kill-leftovers` is that way. The rule now takes under 100 lines: a pipe's hangup says that nobody holds the output, and the runner's
orphans say whether anything is left. The cost is that a job which leaves a server exits 125 until it gives the flag, and that a slow `> >(sort)` needs a `wait`.

## Where the runner lives

| Option | Outcome |
|---|---|
| In the image, as before | An image of `a5f9634` keeps its old runner, and so its guesses. |
| In the image, and old images are refused | Users' images must keep working, and some take minutes to build. |
| A file that is installed beside `spanvm` | It can be missing or stale, as when only the program is copied. |
| **An initramfs inside `spanvm`** | It always matches. It adds 0.5 MB, and `cargo build` needs the cross compiler. A job cannot have an `--initrd` of its own. |

The records' version stays 6, since a suspended guest has its old runner in memory and must still answer `exec` and `stop`. Every new request has a `Clock` record, which an
old runner refuses. So a kernel that ignores the initramfs fails the run, and does not fall back on the guesses.

## Results

The guest follows links, since only it has the files. The client decides on renames, and notes them in the job's folder, and in `--out` for a client that attaches from a backup, before the guest may forget those records.
The guest then takes its job for a success and has not synced its root disk, so the client waits for its power-off. To sync at every exit would
make each good run write its scratch files to three replicas.

A link that dangles in the guest gives 125, even if it looks harmless: `ln -s work/contigs.fa out/final.fa` is a common slip, and the disk has the only copy.

## Containers

To follow every link of an `--in` would put the host's `/usr/bin/awk` into a container, in silence. So the question is asked of each link, and not of the folder: one that also leads
to a file when its folder is the root is left as it is, or refused if the host has a file there too. A notice in its place let a job read the wrong file with status 0.
Only the user can choose, with `--container`. To give both meanings, by a copy that `in-container` hides, would break `chroot` and copy the host's `/run` for `/var/run`.

`in-container` mounts the guest's paths after its `chroot`, so the container's own links resolve as they should. The kernel has no overlayfs, so a read-only folder that lacks a
mount point is mirrored in a tmpfs.
