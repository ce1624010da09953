# Input where it lies

## The problem

The reads of a real assembly are hundreds of gigabytes on a file server. `--in` copied them to the guest's root disk, and so to two nodes, before the job began. That disk had the size that
its image was built with. A link inside an `--in` folder was passed as a link, so the inputs that a workflow manager stages as links led nowhere in the guest, and nobody was told.

## Who serves the files, and how

Only the client is sure to have the user's rights and the file server. But the client may be killed, and the guest may be rolled back or resumed days later. So whatever a server
remembers about the guest can be lost, or be from a future that the guest never had. The options were weighed by reading their libraries, and only the last was built.

| Option | Why, or why not |
|---|---|
| 9P, with the `p9` crate | The guest chooses the numbers of its handles, and the server must remember each. That table would have to be checkpointed, and the library keeps it private. |
| NFS over the guest's network | It was made for servers that forget. But frames wait for a commit, the gateway's window is 128 KiB, and the library listens on a TCP port that other users of the machine could call. |
| A disk image that is made up from the folder | It needs no new device. But the whole tree must be walked first, and could never change. |
| **virtio-fs, with `fuse-backend-rs`** | The server chooses the numbers, so it can choose ones that need no memory. It costs one small device. |

A file's number is a hash of its path, its size and its time of change. A position in a folder is a hash of the name. There are no handles. An answer therefore depends only on the request and on the host's files. The device keeps a request until it
is answered, as the disks do, and each session is asked all that are open. Rollback, suspension and a change of client needed no code of their own. A read changes nothing, so it does not wait for a commit.

The way back from a number to a path is a cache, in a file that is never synced. If it lacks a number, the shares are searched once. So a state folder from a backup works too, only more slowly.
The library's own passthrough file system could not be used, since its numbers are counters. `cap-std` confines the paths.

Reading 512 MiB once took 4.3 to 7.6 s by `--share` and 12.4 to 13.9 s by `--in`, in three whole runs of each on four protected nodes. Listing 5,000 small files took 0.25 s, and reading them all 3.6 s. The
machine had a load of 38 on 32 cores, so these are noisy. Nothing was measured with a real file server or network.

In one check by hand, three processes each summed that file twice, in a guest with half as much memory, while the client was killed six times and the node with the devices twice. All six sums were right.
The fuzz target for the server ran 527,000 inputs in 90 s, without AddressSanitizer, and found nothing.

## When a read fails

A program that reads with `fgets` until it fails cannot tell an error from the end of the file, and assembles half of the reads. The disks halt a job for this reason. Here there is something better to do, since the
request can wait: the client exits and names the file, and the next client answers. A fault of the file server then costs no work. A file that has really changed cannot be put back, so the user may choose to pass the error on.

Linux asks for a file's attributes in the middle of a read that reaches its end, and fails the read if that fails. So that request is treated as a read too.

Linux waits for an answer even to close a file on virtio-fs. A job with no client may therefore be unable to end, and `spanvm stop --config` says so instead of waiting for ever.

## Links

One rule serves both flags: a link leads the guest to the file that it leads the host to. If the guest has that file somewhere, the link is made to point there. If not, `--in` copies the file, and a share reports the link. Following every link
would have copied a shared file of a hundred gigabytes again. An unpacked container is the exception, since its links are for after a `chroot`, and `var/run` would have copied the host's `/run`.

## Growing the disk

| Option | Why, or why not |
|---|---|
| A second disk for `/job` | `/tmp` would stay small, and saving results from a lost guest would have to know of both. |
| `resize2fs` on a copy of the image | The client would need that program, and room for the copy. |
| **The guest's kernel grows the root while it is mounted** | It is what cloud images do. The image needs blocks set aside for it, which made it 72 MiB where it was 67. |

Beyond those blocks, Linux changes to a layout that we cannot read from the host. The client works out that limit from the superblock, and refuses more.

Our first try took 148 s to grow the disk to 2 TiB. We had told Linux not to clear the new inode tables in the background, and it therefore cleared each at once, and waited for a commit each time. Telling it after the resize
gave whole runs of 5 s for 500 GiB, 9 s for 2 TiB and 44 s for 7.5 TiB, against 2 s with no growth, on the same loaded machine. For these runs the check of the nodes' free space was switched off.

## A test that was wrong

A test failed a read, killed a node, and expected the guest to be waiting for that read. It hung, because the loss had undone both the read and the input that caused it. The test now waits until the read is in a checkpoint.
