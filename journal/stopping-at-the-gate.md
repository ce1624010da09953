# Stopping the guest at a closed gate

**The problem.** Output can wait at the gate for any time, and the guest took that silence for dead peers. It [dropped console output](bugs/held-console-is-dropped.md) after 10 s,
and [ended `exec`](bugs/long-repair-ends-exec.md) after 120 s. Every timeout in the user's own programs was at the same risk.

| Option | Verdict |
|---|---|
| Teach each timeout about the gate. | Not built. It cannot reach the user's programs. |
| Stop as soon as the gate closes. | Not built. Every failover closes it, and the guest would then fill its caches after the wait, not during it, which adds to the five seconds. |
| Freeze, as for a silent node. | Not built. A frozen guest cuts no epochs, and repairs need commits. Nor is it suspended at a shutdown, or joined by an idle node. |
| Stop the vCPUs, the devices and the clock after five seconds, and go on with epochs. | Chosen. A wait that long has already missed the five seconds, and it is half of the console's patience. |

Each node counts for itself, across views. Agreement is not needed, since a node that stops early is only a slow one.

Three details came from reading. A new view gave the clock a lease of two seconds, so a row of views would have let it creep on. A joiner's clock would have pulled the others five seconds forward,
so a node that joins or resumes at a closed gate stops at once. And a job whose disks have failed is halted by its devices, so a failed request gives them another five seconds.

**Cost.** A guest with no parity to spare does no work during the rest of a long repair, where it used to compute in silence. Its clock falls behind by as much, as in a freeze.

## A repair no longer stops it

That cost was too high. A repair at full size takes minutes, in which an assembler that prints nothing has no reason to wait, and the review's own script failed, since its `sleep` ended 145 s late.

| Option | Verdict |
|---|---|
| Stop the vCPUs, and let the clock run. | Not built. Every timeout would fire at once on waking, in programs that had had no time. |
| Let the clock catch up afterwards. | Not built. It would have to run over three times too fast. |
| Stop only while something of the guest's waits. | Not built. Only the devices' node knows that, and a keepalive is such a thing. |
| Stop after five seconds only where an operator must act, and after ten minutes of a repair. | Chosen. Linux gives up on unacknowledged bytes after fifteen. |

So the two timeouts that are spanvm's own had to learn of the gate after all: [the console's](bugs/held-console-is-dropped.md) and [the keepalives](bugs/long-repair-ends-exec.md).
A program's own timeout on a disk or a caller sees a repair as it would see a slow disk or network, as at f15e914.
