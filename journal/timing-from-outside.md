# Timing a step of a job from outside

`pooled`, `io` and `scale` each time one step of a longer job. The guest's clock cannot be used, since a failover undoes work, and since the clock is part of what is measured.
No figure was taken for this entry: the choices follow from how output is released.

## When a step begins

The guest could print a line as it begins. But a protected guest's output waits for a commit while the guest runs on, so the host would start its clock late, and later still
in a busy guest, whose commits are slow. That would flatter the very case that `io` is there to expose. So the guest says that it is ready and waits, and the host starts its
clock before it answers. The time then includes one commit at the end, which errs against spanvm. That is why the synchronous writes are timed 200 at once.

Nothing outside shows when the boot ends and `--in` begins to arrive. So its time is a difference between two runs, which is too noisy to mean much for a small file.

## The longest wait of any vCPU

`full_size_pause_s` used to be one probe, sent at the moment of the loss, to vCPUs that slept between steps. That could not see a stall during the rejoin, and left the host's cores
idle for the recovery. Now the host sends ten probes a second throughout, without waiting for answers, so a stall is understated by a tenth of a second at most. The vCPUs
compute between their steps. They still read only ten remote pages a second each, because without that limit every node would come to hold a copy of all 40 GiB, on one host.

## A wrong guess

The first program of `pooled`'s build printed 1 for every seed, and passed its check, because 1 was a fixed point of each of its functions. Each branch now adds something.
