# When every replica's disk is full

## The problem

When no replica could take a write, the guest was given an I/O error, as a real disk would give one. A separate review, made without
sight of the code, put three nodes on file systems of 300 MiB and ran a job with 400 MiB of input, and another with as much output. The
first read wrong input, the second left zeros in its result, and both runs exited 0.

Linux writes files back in the background. When that fails it drops the pages, and tells only a program that calls `fsync`. Whoever
reads the file later gets what is on the disk. Assemblers do not call `fsync`, so an I/O error is not a way to tell a job anything.

## The options

None was measured, since they differ in what they can see and not in speed.

- **The runner syncs the root disk before it reports success.** Every job would wait for its scratch files to reach two replicas. The
  job could still print a wrong answer first, a failed read would go unseen, and an image with another runner would have no check.
- **Writes wait until there is room.** This keeps the job's work, but a batch job with nobody watching holds its servers for ever.
- **The board halts the guest, and never completes the request.** The guest cannot compute on what it did not get. The halt is part of the
  board's state, so it survives a failover, and the node sends it to the client ahead of any further output.

We chose the third, for the root disk always and for `--disk` when there is a job. A guest at a console, or a bare kernel, still gets
the error on its `--disk`, since it may be there to test just that. ext4's own errors, which the host cannot see, end a job through
`errors=panic`. The price is that a job which fills both servers loses its work, so it is better not to start: the client compares the
inputs with the room in the image, each replica compares them with the room in its folder, and `spanvm plan` counts scratch and results too.
A node that is not a replica only logs a shortage, since it may never be asked.
