# The journal

Each entry records one decision: the problem, the options, the measurements, and the guesses that were wrong. An entry describes
spanvm as it was when the entry was written. Where later work overturned it, a note at its top says so.
[docs/architecture.md](../docs/architecture.md) describes spanvm as it is, and explains the words.

If you read only four, read [engine](engine.md), [page-directory](page-directory.md), [epochs](epochs.md) and
[gather-or-spread](gather-or-spread.md).

## Old words

The code now uses the field's terms. Entries from before [that change](owners.md) keep the words that they were written with.

| Then | Now |
|---|---|
| seat, occupant; bench; stint | vCPU slot, vCPU state; run queue; quantum |
| favourite; hasty | the vCPU that load control prefers; boosted |
| letter, post; note | vCPU message; vCPU request |
| gate, hinge | stop-the-world lock |
| holdings; vault | page cache; home store |
| attic; packed (of a page); loan | compressed cache; compressed; temporary frame |
| run; scout; foresight; warmth, embers | stride prefetch; runahead; write predictor; working set |
| visit; lobby; turn (on a page), crowd | delegation; wait queue; time-slicing a hot page |
| second; teller; heir | backup; aggregator; rebuild target |
| respite; chores; debris | recovery grace; background work; deferred free |
| credit (of a lane) | room in the lane. *Credit* is now only room for undo that a home gives in advance. |
| crew; usher; anchor; nudge | worker pool; dedicated poller; affinity; doorbell |
| patience; vigil; dibs | adaptive spin; busy-poll window; poll lease |
| packed (of a host); crowded (of a node); ration | oversubscribed; CPU-bound; throttle |
| riding; doorman, keeper | multiplexing; acceptor, connection manager |

The counters `visits`, `turns`, `loans`, `letters`, `scouted_pages`, `warmed_pages` and `usherings` are now `delegations`, `time_slices`,
`temporary_frames`, `vcpu_messages`, `runahead_pages`, `working_set_pages` and `dedicated_polls`.

## The CPU

| | |
|---|---|
| [interpreter](interpreter.md) | An interpreter that is fast, and can stop at any access. |
| [software-tlb](software-tlb.md) | A TLB whose entries end by virtual address and by physical page. |
| [translator](translator.md) | Translating guest code to x86-64. |
| [shared-tlbs](shared-tlbs.md) | Why vCPUs borrow their TLBs from a pool. |
| [conforming-tlbs](conforming-tlbs.md) | Sharing them within the specification. |
| [reservations](reservations.md) | A store-conditional after a word has changed and changed back. |
| [interrupt-room](interrupt-room.md) | Bounding the interrupts that wait, without losing one. |
| [faster-translation](faster-translation.md) | A lookup that fits the caches, and longer turns for vCPUs. |
| [translating-a-terabyte](translating-a-terabyte.md) | Leaves of four bytes, and one table of frames for TLBs that thrash. |
| [cpu-benchmark](cpu-benchmark.md) | One node against QEMU. |

## Shared memory

| | |
|---|---|
| [mechanisms](mechanisms.md) | The finer rules of each mechanism, on one page. |
| [engine](engine.md) | One body of code for the node and the simulator. |
| [owners](owners.md) | Dividing the engine among owners, with its heuristics apart. |
| [page-directory](page-directory.md) | One writer or many readers, with four messages. |
| [metadata](metadata.md) | What a touched page costs its home. |
| [eviction](eviction.md) | Which copy leaves a full cache. |
| [run-ahead](run-ahead.md) | Having several misses in flight. |
| [lines](lines.md) | Fetching 64 bytes instead of a page, for a table that fits in no node. |
| [private-lines](private-lines.md) | Why each vCPU has lines of its own, and why readers of lines leave a page to its other readers. |
| [renting](renting.md) | When a node fetches lines, and when it goes back to pages. |
| [runahead-plans](runahead-plans.md) | Learning, for each place in a program, how far to run ahead and what to guess. |
| [spread-lines](spread-lines.md) | Lines with the vCPUs on all nodes. |
| [deep-runahead](deep-runahead.md) | Hits on single lines, and finding a thousand misses at once. |
| [lone-threads](lone-threads.md) | Where a lone thread spends its time, and fetching what an array of pointers leads to. |
| [remote-runahead](remote-runahead.md) | Finding a gathered thread's lines on the other nodes' cores. |
| [chunks](chunks.md) | Shared tables on every node's cores, by chunks that commit by value. |
| [assemblers-on-chunks](assemblers-on-chunks.md) | What made chunks twice as fast, and why they stay off. |
| [ordinary-programs](ordinary-programs.md) | Pages that bounce, glibc's heaps and a spread kernel under bwa, xz and a build. |
| [near-or-far](near-or-far.md) | The home's word on whose a page is, going far early, and steering by counts. |
| [homes-that-scale](homes-that-scale.md) | Holds by line, far memory in parts, and two rules that gained nothing. |
| [chunks-by-default](chunks-by-default.md) | What steering needed before chunks could be the default, and why memory is not interleaved. |
| [lean-passes](lean-passes.md) | Passes that are planned by counts, repairs, and a dense cache. |
| [lone-scans](lone-scans.md), [walkers](walkers.md) | What lone threads wait for, and why following several chains at once is not in the product. |
| [lone-tables](lone-tables.md) | What each of idba's slow stretches waits for, a lone thread's buffer and rehash, and what a node holds beyond its cap. |
| [trials-in-one-run](trials-in-one-run.md) | Two whole runs of idba, and eight settings that took turns within one. |
| [heaps-and-turns](heaps-and-turns.md) | abyss's private heaps, its reader's turns, and tables that are dear to one node. |
| [one-busy-home](one-busy-home.md) | abyss loads a filter that has one home: longer turns, cheaper votes, and more workers that answer. |
| [steering-by-trace](steering-by-trace.md) | Short gatherings for a vCPU that is behind, and whole pages for a lone thread with room. |
| [progress-in-chunks](progress-in-chunks.md), [loops-of-calls](loops-of-calls.md), [quiet-regions](quiet-regions.md) | Chunks that keep failing, loops of system calls, and copies of tables that are only read. |
| [links](links.md) | Learned links, scans of arrays, and long passes. |
| [refused-work](refused-work.md) | Speed work that was reverted, and which entries describe it. |
| [lending](lending.md) | Keeping the kernel on one node, which lends harts to the rest. |
| [one-placement](one-placement.md) | One node places the vCPUs, and a refusal undoes its epoch. |
| [tighter-hub](tighter-hub.md) | Why abyss is slow on ten nodes, a cure that still spills at times, and where idba spends its time. |
| [split-lines](split-lines.md) | A writer for each word of a line that is shared falsely. |
| [first-touch](first-touch.md) | What a blank page costs, and leases that let a node skip clearing it. |
| [fills](fills.md), [ten-machines](ten-machines.md) | Threads that fill new memory, and what ten real machines showed. |
| [booting-at-full-size](booting-at-full-size.md), [spread-kernel](spread-kernel.md) | Booting 384 vCPUs, and what a tick costs a spread kernel. |
| [extents](extents.md) | Blank and repeated memory, by the extent. |
| [spin-locks](spin-locks.md) | Why `pthread_spin_lock` starved all but one thread. |
| [whose-ticket-has-come](whose-ticket-has-come.md) | Running spinners in the order in which they came. |
| [hot-page](hot-page.md) | A page that 128 vCPUs fight for. |
| [delegation](delegation.md) | Sending the vCPU to the page. |
| [split-pages](split-pages.md) | Sharing by the cache line: built, measured, and not kept. |
| [shootdowns](shootdowns.md) | Keeping interrupts quick behind page traffic. |
| [fault-benchmark](fault-benchmark.md) | How the cost of one miss is measured. |

## Making the assemblers fast

| | |
|---|---|
| [baseline](baseline.md) | The first version that ran them on many nodes. |
| [where-the-time-goes](where-the-time-goes.md) | The main job phase by phase, at full size and on one machine, beside its limits. |
| [accounts-and-phases](accounts-and-phases.md) | Counting waits by vCPU, finding phases, and the tight baseline. |
| [early-figures](early-figures.md), [early-scale](early-scale.md) | What the first releases measured. |
| [slow-links](slow-links.md) | Why Linux all but stopped on a 3 ms link. |
| [gathering](gathering.md) | Moving every vCPU to one node. |
| [gather-or-spread](gather-or-spread.md) | Deciding when to do so, by trial. |
| [phases-and-groups](phases-and-groups.md) | Following a job's phases, and gathering each program's vCPUs apart. |
| [hub](hub.md) | A node whose memory is all cache. |
| [packing](packing.md) | Fitting twice as much in the hub, by leaving out zeros. |
| [credit](credit.md) | Writing a copy again without asking its home. |
| [favourites](favourites.md) | Twenty vCPUs on three cores. |
| [starvation](starvation.md) | Why the vCPU that takes the interrupts did no work. |
| [stalls-in-repair](stalls-in-repair.md) | Why a guest stood still while parity was rebuilt and seeded. |
| [ablation](ablation.md) | Timing the absence of 26 heuristics, and why none was deleted. |
| [deletions](deletions.md) | The heuristics that far memory has replaced, and what keeps the others. |
| [profile](profile.md) | Making the time visible. |
| [judging-an-assembly](judging-an-assembly.md) | Choosing reads, and deciding that contigs are right. |

## Surviving a loss

| | |
|---|---|
| [epochs](epochs.md) | Taking a checkpoint while the guest runs. |
| [spare-core](spare-core.md) | Staging beside the vCPUs, and why ten nodes on one host do not scale. |
| [protection-cost](protection-cost.md) | Undo by the byte, and parity against a mirror. |
| [undo-room](undo-room.md) | A store across two pages that could starve. |
| [placement](placement.md) | Where slabs and parity go. |
| [rebuild](rebuild.md) | One mechanism for rebuilding, moving and reseeding. |
| [second-parity](second-parity.md) | Surviving any two losses. |
| [slow-tables](slow-tables.md) | A table that fits in no node, behind slow links, and abyss on ten machines. |
| [sixty-four-machines](sixty-four-machines.md) | The boot, a fill and two losses at 384 vCPUs and 1,440 GiB. |
| [mending](mending.md) | Repairing stripes in place, and why they stay wide. |
| [giving-memory-back](giving-memory-back.md) | Why free page reporting was not built. |
| [stopping-at-the-gate](stopping-at-the-gate.md) | Why a long wait for protection stops the guest and its clock. |
| [the-margin](the-margin.md) | Why no plan lowers a guest's protection. |
| [views-and-the-log](views-and-the-log.md) | Agreeing on commits and views, with Raft. |
| [failure-detection](failure-detection.md) | Telling a crash from a cut. |
| [progress](progress.md) | Nodes that send heartbeats while the guest stands still. |
| [storm](storm.md) | Losing a node that has written 20 GB. |
| [pause](pause.md) | Where the seconds after a loss went. |

## The network, and size

| | |
|---|---|
| [transport](transport.md) | Three encrypted lanes between each pair of nodes. |
| [sealing](sealing.md) | Whether rustls or our own code should seal the records. |
| [message-cost](message-cost.md) | What one message costs. |
| [markers](markers.md) | Epochs and lanes with hundreds of nodes. |
| [sharing-a-host](sharing-a-host.md) | Hundreds of nodes on 32 cores. |
| [riding](riding.md) | The pause with hundreds of nodes, and lanes without connections. |
| [crowded-gathering](crowded-gathering.md) | Gathering over a hundred vCPUs for each core. |
| [full-size](full-size.md) | Booting Linux with 384 vCPUs and 1,536 GiB, and on 64 nodes. |
| [many-nodes](many-nodes.md) | Hundreds of nodes through a loss again. |
| [separate-machines](separate-machines.md) | Ten machines on a slow network, and two pauses that were too long. |
| [whole-size](whole-size.md) | Linux fills 1.5 TB on separate machines, and loses two of them. |
| [slabs-on-disk](slabs-on-disk.md) | A guest that does not fit in RAM. |
| [spill-checksums](spill-checksums.md) | Noticing damage to the memory that is on disk. |
| [memory-outside-the-budget](memory-outside-the-budget.md) | What a node holds beside its pool. |

## Devices and disks

| | |
|---|---|
| [resumable-dma](resumable-dma.md) | Devices that can stop at any access. |
| [disk-completion](disk-completion.md) | When the guest sees a write complete. |
| [data-in-and-out](data-in-and-out.md) | Sending disk data to the backups once, event indices, direct I/O, and the pace of a stream. |
| [disk-replication](disk-replication.md) | Replicas, failing disks, and recovery. |
| [replica-checksums](replica-checksums.md) | Noticing damage, and telling a current replica from a backup. |
| [hung-disks](hung-disks.md) | Telling a hung disk from a slow one, and what became of its replica. |
| [lagging-copies](lagging-copies.md) | Giving up a copy whose disk has stopped beside two that work. |
| [giving-room-back](giving-room-back.md) | How the spill and parity files shrink. |
| [full-disks](full-disks.md) | Why a job is halted, and not given an I/O error. |
| [no-room-means-wait](no-room-means-wait.md) | Why a write waits for room, and who gets a folder's room. |
| [newest-copy](newest-copy.md) | What proves that a copy of the disks is the newest. |
| [witnesses](witnesses.md) | What exposes a restored or rolled-back state folder, and what nothing can. |
| [console](console.md) | A client that is slow, gone or early. |
| [forwarding](forwarding.md) | Connections that outlive any node. |

## The client and the guests

| | |
|---|---|
| [job-protocol](job-protocol.md) | Making `-- COMMAND` act like a local command. |
| [append-only](append-only.md) | Output and input are exact, or `attach` refuses. |
| [killed-client](killed-client.md) | A client that is killed in the middle of a write. |
| [old-folders](old-folders.md) | A client whose state folder is behind its guest, and what may end a guest. |
| [whole-answers](whole-answers.md) | Plain rules for leftover processes, links and kept disks, and a runner that comes with its client. |
| [endings](endings.md) | Keeping a job's results however it ends, and keeping them inside `--out`. |
| [suspend](suspend.md) | Saving a guest as one more view, and when a snapshot is stale. |
| [redo-log](redo-log.md), [redo-log-on-nodes](redo-log-on-nodes.md) | Surviving a power cut of all nodes: the records, the writer, bad disks and stale logs. |
| [lapsing-logs](lapsing-logs.md) | `--durable auto`, the client that resumes by itself, 200 real cuts, and why the default stays off. |
| [lapses-on-record](lapses-on-record.md) | What `exec --config` sees in a lapse, suspending beside a bad log, and which of the log's aims hold. |
| [one-state-machine](one-state-machine.md) | A run's life with no I/O, and its model. |
| [work-that-stays](work-that-stays.md) | Which disks are kept when a job succeeds. |
| [growing](growing.md) | More memory and vCPUs for a running guest. |
| [calling-out](calling-out.md) | `--reach`: calls that leave once, and after their commit. |
| [sharing-a-cluster](sharing-a-cluster.md) | Waiting for a busy cluster, and going on with a folder's guest. |
| [workdir](workdir.md) | Running in the user's own folder, and bringing the changes back. |
| [spent-snapshots](spent-snapshots.md) | Why two nodes must know that a snapshot is stale before any output leaves. |
| [way-in](way-in.md) | `exec`, `cp`, detached jobs, and when a guest is lost for good. |
| [shared-input](shared-input.md) | `--share` with a server that remembers nothing, links among the inputs, and growing the disk. |
| [node-lives](node-lives.md) | How a node starts, ends and comes back. |
| [confinement](confinement.md) | Code that cannot be written, and what a node gives up when it starts. |
| [versions](versions.md) | Which builds may talk to each other, and how a forgotten version is caught. |
| [launching](launching.md) | The cluster file, Slurm and systemd. |
| [linux-image](linux-image.md) | Building a stock Debian guest without root. |
| [own-programs](own-programs.md) | Programs for x86-64, packages' scripts, and a sysroot. |
| [x86-emulators](x86-emulators.md) | Why x86-64 programs run on QEMU, although box64 is faster. |
| [x86-emulator](x86-emulator.md) | Building that emulator from source, for atomics, advice and robust locks. |
| [closed-pipes](closed-pipes.md) | When a closed pipe counts as an end. |
| [one-root](one-root.md) | One root for a container, and no shell before a job's program. |
| [limits-that-stay](limits-that-stay.md) | Known limits of jobs and of security, and why each stays. |
| [containers-and-images](containers-and-images.md) | Who reads a container's file, and where an image's build spends its time. |
| [toy-guest](toy-guest.md) | A small kernel for more vCPUs than cores. |

## Checking it

| | |
|---|---|
| [bugs](bugs/README.md) | Every bug, mended or open, with a link to its account. |
| [testing-against-qemu](testing-against-qemu.md) | Judging the interpreter by QEMU. |
| [testing-the-translator](testing-the-translator.md) | Judging the translator by the interpreter. |
| [litmus](litmus.md) | Making tests of memory ordering race. |
| [exhaustive-checks](exhaustive-checks.md) | Visiting every state of the protocols. |
| [interleavings](interleavings.md) | Checking the code in which threads meet. |
| [checking-lines](checking-lines.md) | Auditing lines beside pages, and a stall that their checks found. |
| [searching-the-proof](searching-the-proof.md) | Searching the proof that a copy is the newest. |
| [thirteenth-check](thirteenth-check.md) | Eight separate reviews, the outside check, and what the first fixes after f15e914 cost. |
| [fourteenth-check](fourteenth-check.md) | Why CI refused the first fixes, six more reviews, and the outside check. |
| [pairs](pairs.md) | How a guest on two nodes outlives either, and who decides which goes on. |
| [x86-stack](x86-stack.md) | Giving an emulated program a stack that follows its limit. |
| [side-by-side-tests](side-by-side-tests.md) | Which tests may share cores. |
| [seventeenth-check](seventeenth-check.md) | Drafts, wide TLBs and the new homes, from outside and by reading. |
| [eighteenth-check](eighteenth-check.md) | Chunks as the default, from outside. |
| [nineteenth-check](nineteenth-check.md) | Mended stripes, the redo log, `resize`, `--reach` and large transfers, from outside. |
| [twentieth-check](twentieth-check.md) | A lender's copies, lapses and dwindling clusters, from outside. |
| [closing-checks](closing-checks.md) | What each of the last checks of 0.2.0 gave. |
| [a-weeks-job](a-weeks-job.md) | A real project from an installed copy, by one page of the manual. |
| [fifteenth-check](fifteenth-check.md) | Reviews of pairs, upgrades and real assemblers, the main job with a kill, and old suspicions. |
| [sixteenth-check](sixteenth-check.md) | Reviews of all that changed since f15e914, the last checks, and what the fixes cost. |
| [checking-chunks](checking-chunks.md) | Replaying every chunk that commits, and racing them on real nodes. |
| [fuzzing](fuzzing.md) | Everything that reads input. |
| [reach](reach.md) | Showing that the fault tests reach what they claim to. |
| [runner-errors](runner-errors.md) | The errors that the guest's runner dropped. |
| [narrowed-tests](narrowed-tests.md) | Tests that still passed, but had come to check less. |
| [narrowed-promises](narrowed-promises.md) | Promises whose wording has changed since they were made. |
| [timing-from-outside](timing-from-outside.md) | Timing one step of a job, and the longest wait of any vCPU, by the clock of the host. |
| [lost-data](lost-data.md) | Why a planted bug in parity hung the guest, and the scenario that makes it give a wrong answer. |
| [outside-checks](outside-checks.md), [second-check](second-check.md), [third-check](third-check.md), [fourth-check](fourth-check.md), [fifth-check](fifth-check.md), [sixth-check](sixth-check.md), [seventh-check](seventh-check.md), [eighth-check](eighth-check.md), [ninth-check](ninth-check.md), [tenth-check](tenth-check.md), [eleventh-check](eleventh-check.md) | The promises, checked in eleven separate reviews, by a check that was written without sight of the code. |
