# Lines that belong to a vCPU

**The problem.** In the [first design](lines.md) a line cost the gathered node over 4 µs, where the study had allowed about one. The profile was flat, but its hottest instructions were all alike: a locked change of a tag, a look
at a hash table under a mutex, the first read of a line's bytes. A node had one cache of lines, any worker took in a grant, and any other then used it. On this host a line of the host's own cache takes 100 to 200 ns
to come from another core, and each guest line caused about ten such moves.

All figures here are single runs of 15 to 20 s from one suspended guest, idba building its table on *E. coli*, on a machine that other work had fully loaded. Its speed drifted by up to half, so only runs that followed each other are compared.

| Option | MIPS | |
|---|---|---|
| One cache for the node, as it was | 285 to 297 | |
| The same, with runahead guessing blindly where lines are nearly always absent, and prefetching before each run | 294 to 299 | The stalls moved to the next instruction that touched the tags. |
| The same, with passes three times as deep | 283 to 293 | A third fewer messages, and no gain. |
| The same, with a cache a fifth of the size | 246 to 249 | |
| **A cache for each vCPU** | 380 to 433 | Chosen. |

**The design** is that of a processor's private cache. A vCPU has 6,144 ways, which fit in a host core's second cache, and the home's directory names vCPUs. Two vCPUs on one node are coherent through the home, like any others.

It is also much simpler. A line is changed only while its vCPU is not running, so there are no grace periods, no atomic instructions, no table of busy lines and no retries for a way. A batch that comes during a
slice waits for its end. A cut looks at 48 KiB of tags for each vCPU, where it looked at up to 60 MB. All of the memory is now in the forecast, and eight written lines count as a page in the pacing of epochs.

**What it costs.** A line that one vCPU has fetched is no hit for the next, which made about a tenth more fetches for idba. Conflicts between vCPUs of one node now take a recall, for about 2% of idba's lines. So a line goes home as
soon as the vCPU is past the pass that found it, unless a later pass has come to it too. That made a working set of lines go home and come back for ever, so a vCPU also remembers the last few thousand that
have gone, and keeps any that it wants again.

## The home's side

- **A page stays with its lines** until it is recalled. It used to go back with its last line, which for a sparse table meant two changes of the page directory for every line.
- **A grant's bytes are read when its batch is sent,** so the host's misses for a batch overlap. They cannot change meanwhile.

## What we got wrong

- **That lines could always hold their page for writing.** With spread vCPUs, abyss fell to 11 MIPS. One node bought a hot page that all of them only read. Another's request for one line then recalled it, since the lines wanted
  it for writing, and so on for ever. The lines now hold a page for reading if that will do, beside those who read it whole.
- **That lines need no pins.** A home that has two requests for a line sends the first its grant and its recall in one batch, so the line was gone before its vCPU had run. After three such misses a vCPU asked for the page, which
  recalled all of its lines from everyone. A missed line now stays until its vCPU has run, but only while that waits for nothing else, so no wait can close a cycle.
- **That a reader may as well ask to write.** With one cache that was free. Now each vCPU counts its upgrades against its needless recalls, and asks for whichever has been cheaper.
