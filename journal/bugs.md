# Bugs that the fault tests found

No check has yet found a wrong answer or a lost write. These are the hangs, stalls and deaths.

| Found by | What was seen | Cause | Fix |
|---|---|---|---|
| The simulator | A guest never finished. | A store across two pages got one page in each epoch. | `undo-room.md` |
| The simulator, in one seed of 84,200 | Gathered vCPUs ran seven instructions a second. | A core was kept for a favourite, so the others ran only now and then. Epochs had room for two pages, and a cut took each page back before its vCPU had its turn. | The core is no longer kept once a vCPU has had a turn and got nowhere. Switched on 40 or 100 s into that run, this ended it within 10 s; without, it took over 280. |
| Reading the code | (never seen) | A worker could read the alarm as "never" while another was answering it, and then be the last to sleep. | The alarm is read after the worker has stopped searching. |
| The disks' simulator | Writes waited for ever. | The only seeded replica had failed, and waited to be replaced. | `disk-replication.md` |
| The transport's proxy test | A lane never advanced. | Connections were cut before one whole segment had crossed. | `transport.md` |
| `spanvm-verify` | Console input never arrived. | The UART hides input from a driver that is only starting up, and took "two reads in a row by one vCPU" for polling. vCPUs that polled in turn never made a pair. | It remembers every vCPU that has read. |
| `spanvm-verify` | A node aborted on a full disk. | A failed write to the audit log was a panic. | The log ends early instead. |
| `spanvm-verify` | A node exited on a full disk. | It was meant to, so that the guest could fail over, but then needed an operator. | It leaves, waits until its folder takes writes, and joins again. |
| `spanvm-verify` | The toy's `net` hung. | The gateway existed only with `--forward`. | It always exists. |
| `spanvm-verify` | Linux all but stopped on 3 ms links, and took 8 to 12 s to answer after a loss. | A tick took longer than the time between ticks, and a new view started with cold caches. | `slow-links.md`, `gathering.md` |
| An end-to-end test | A failover was reported without its rollback. | The node was lost while the others had stopped for a join, and they took the new view for the planned one. | A view that is entered frozen is a rollback. |
| Reading the code | (never seen) | When vCPUs moved, a fence could end before a device access that it waited for. | Nothing runs until the letters that crossed the cut have come. |
| An end-to-end test, on a loaded machine | After a freeze the client said "Failing over", and never that the guest ran again. Nobody had been dropped. With the two nodes resumed 0.1 to 1 s apart: 5 runs of 5, and none after the fix. | A node that wakes reads old reports of its silent peer, and took them for a new crash. The client let that word replace its memory of the freeze. | Trouble that has been wider is a freeze to its end. The client owes "running again" until it has said it, and is sent the status before any new output. |
| A membership test, written for the line above | Of two paused nodes, the second to return was dropped inside its 4 s of grace. | Only the leader kept the grace, and one old message from the node, read late, ended it there. | No member confirms a roll call within the grace that it has itself seen begin. |
| An end-to-end test, on a loaded machine | A node that was restarted just after a kill never joined. | The killed process had given back its memory, but not yet its port, and the new one exited on "address in use". | A node waits up to 10 s for its address. |
| Reading the code | (never seen) A vCPU could have used a translation that had been shot down. | A slice ends when `satp` changes, since a shared TLB is brought up to date for one address space at a time. A turn on a crowded page took that ending for its limit, and stepped on for up to 128 instructions. | The turn ends too, and running on is a broken invariant. The toy's `counter switch=1` changes spaces within turns. |
| `spanvm-verify`, by its time alone | `cut-links` passed in 248 s, of the 300 that it may wait. With no fault at all, the toy's 3,000 timers of a millisecond took 250 s. | Ticks are spaced by 50,000 instructions, but a `pause` ends a slice, so a vCPU that waited for its timer that way retired three instructions in each. | A `pause` with interrupts enabled counts as 100 instructions. |
| The fuzzer | A home stopped on a request to read from the page's writer. | The directory took it for its own broken invariant. | A request for what the sender has, or is waiting for, is refused. |
