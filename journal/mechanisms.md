# The mechanisms, side by side

The manual's architecture page gives the main path. These are the finer rules of each mechanism as they stood when chunks became the default, with the problem that each heuristic answers.

## The order of locks

A thread takes locks only downwards in this table. `Level` in `base/sync/src/order.rs` is the definition, and debug builds check it at every acquisition.

| Level | What it guards |
|---|---|
| `Membership` | The membership protocol, whose events are applied under its lock. |
| `World` | The stop-the-world lock. A worker holds it shared for each task or message. A cut or a new view holds it exclusively. |
| `Checkpoints` | The epoch that is being staged. |
| `Board` | The devices. |
| `Shard` | One shard. Messages about a page are sent under this lock, which keeps them in order. |
| `Lines` | The cache lines that one vCPU holds, a home's answers to it, or one part of a home's far pages. |
| `Slot` | One vCPU slot. |
| `Leaf` | Everything else. No lock is taken under one of these. |

## Translation

Translated code looks an address up in a *window*, which has a row for each 4 KiB page in the TLB's table. A program's huge pages can be far too many for that.

- **Leaves** keep a huge page's translation in four bytes, with no frame, and reach 4 TiB. A gigabyte that keeps missing is filled from its page table all at once.
  Lines are found through them, so a far table costs a TLB nothing for each 4 KiB.
- **The table of frames** is the node's second-level page table: four bytes for each physical page, which all cores read with no lock. A TLB that thrashes on huge pages
  becomes *wide*, and goes from a leaf to that table without leaving translated code. A page that turns up often in a sample of those accesses still gets a row.
- **Revoking** a page restricts its entry first, and then waits for every wide TLB as for those that mapped it. A cut takes only the rights to write that the epoch used.

[The journal](translating-a-terabyte.md) has the figures.

## Blank memory

A *blank extent* is 2 MiB of which the home stores nothing, and which nobody has written in this view. A node may hold a *lease* on one, and then uses it with no message, frame or undo for each page.
`coherence/leases.rs` has the rules.

- **Clearing and reading.** Under any lease a vCPU skips the kernel's `cbo.zero`, and reads one shared frame of zeros.
- **Filling.** A *sole* lease lets it write *drafts*: scratch frames that last for one slice (`memory/drafts.rs`). At the slice's end, a page that is still zero is dropped, pages that repeat one line go home as a *run*,
  and any other goes whole. After three of those, the extent is fetched by the page as usual, unless they come in order and it has just been cleared. That is a *fill*.
- **Credit.** Each page of a fill costs a page of credit with its home, which is room for undo that the home has given in advance. A vCPU with none waits, so a fill goes at the pace of commits.
  While three vCPUs or more do little else, one node keeps the kernel and [lends](#lending) each hart for which that has just cleared a huge page (`policy/fill_steering.rs`). The lease passes to the borrower.
- **Patterns.** A run's undo and its delta are one line for each page. Its home and its parities share one read-only frame among all pages that repeat a line, and copy it at a page's next write.
- **Ending.** The first request to write any of the extent, by the page, the line or a chunk, waits until every lease has come back. A request to read waits for a sole one. A node returns its lease between slices.
- **Pace.** A node that goes through extents asks for up to 16 leases ahead, and a stream of prefetches asks for a lease before it enters an extent. Those are *guesses*: one recalls nobody's lease, and its own may pass to a node that needs it.
  A home whose epoch is full has a node that sends runs wait for the next.

## Access by line

A table that fits in no node is used a few bytes at a time, so fetching its pages moves 64 times too much. A node whose cache thrashes
therefore *rents*: its vCPUs fetch single lines of the pages that it lacks.

- **Coherence.** A page keeps its home and its directory entry, in which all of its lines count as one holder. A `LineDirectory` at the
  home says which vCPU has which line: one writer or many readers, as for a page. A request for the whole page recalls the lines that are in its way.
- **Hits.** Each vCPU has a small `LineCache` of its own, which translated code searches by itself, with no lock. A recall that comes while the
  vCPU runs waits in its *inbox* for the end of the slice.
- **Protection.** A cut writes every dirty line back. The home appends each changed word to the epoch's log, which is both the undo and the parity's delta.
- **Grain.** Policy chooses between the line and the page as between renting and buying. A page is fetched by the line until it has been
  used so often that the whole would have been cheaper.
- **False sharing.** A page that a program on several nodes keeps fighting for is served by the line too, for as long as that halves its misses. A request names the words that
  were missed, and a recall leaves its holder the words that it has named and its rival has not. So a falsely shared line is *split* after a few misses: each word has
  one writer or many readers, hits stay in translated code, and the home takes from a line that comes back only the words that its sender could write.
- **[Deep runahead](deep-runahead.md).** A vCPU that misses a line may be copied, and the copy runs up to 512,000 instructions ahead in translated code, with
  a store buffer and guessed values. The lines that it finds are requested in one batch for each home. Nothing that it does counts. Each place
  in the program learns how far to run, and what to guess.
- **Sweeps.** Runahead finds little where each step depends on the last item, as when a program rehashes a chained table or writes it out. If a lone thread's misses are at
  the targets of an array of pointers, in order, each miss also fetches the next few hundred items, and those that the last ones link to.
- **Remote runahead.** While the vCPUs are gathered and their node has no core to spare, a thread that would run far ahead gets a *scout* on another
  node instead (`engine/src/scouts/`). The scout runs the thread on a private snapshot, which it fills by *peeks* that take no rights, and reports the lines that
  it uses. The gathered node requests a report's lines when the thread misses one of them. [The journal](remote-runahead.md) has the figures.

## Chunks

Once the guest has run a program, spread vCPUs that rent own no lines. A rented page is *far*: it stays at its home, where all chunks together are one holder.
A program that misses it runs a *chunk* of up to some million instructions, on a copy of its hart and on lines that it has only *peeked* at.
It then asks each home to check the words that it read, and to hold those that it used. When all have said yes, they apply its stores.
The chunk is atomic at the last yes, which TSO allows. `protocol/chunks` has both sides of the vote, and `engine/src/chunker` the open chunk.

- **Locks and counters.** A word that ends as it began is only read, which elides a lock. Additions are sent as additions. A loaded counter is
  followed until its value is dead, and the home checks only that every branch on it would go the same way.
- **[Passes](lean-passes.md).** At a miss a copy of the hart runs ahead on guesses, and reads in place the lines that are here. What it finds is a *trail*. A miss on a trail
  gets another pass, which finds the lines that depend on the first. Each place in the program learns its depth and its guess from counts of lines that were used, and forgets within a few passes.
- **Lines** lie densely, in the order in which they came, and one is copied only when it is written. Translated code keeps a *memo* of the bytes whose footprint it has left already.
- **[Links](links.md).** Now and then a stretch of a chunk is interpreted, to learn for each instruction which bytes around its address are used next, and which of
  those are pointers that are followed. A line that is missed or guessed then comes with the rest of its item, and chains come a batch for each link, with no guest code.
  An array of pointers that is read in order is *scanned* a window at a time, which batches the sweep of a chained table. The pages of such a table stay far, [even for a lone thread](lone-scans.md).
- **Input** that decides which lines are used comes by the page, ahead of need, since a pass that guesses it ends.
- **Near pages** are those that the node holds. Nobody else may write one that an open chunk reads, or use one that it writes. One that it writes is copied first.
- **Traps, interrupts and fences** wait for the chunk's end. The kernel takes whole pages.
- **A loop of system calls** would need a vote for each. So a short chunk that a trap has ended keeps its holds, and the next commits with no vote
  if they cover it. They end before the vCPU waits for anything or runs for long. Such a loop also takes its pages whole, unless others keep wanting them back.
  Of a buffer that stays far, it peeks at and holds the rest at once. [The journal](loops-of-calls.md) has the figures.
- **Copies.** A region of which a node has only read, and as much as its pages would cost, is [copied](quiet-regions.md) if all such regions fit in the cache.
- **A busy home** never makes a request wait. The chunk gives up its holds everywhere, keeps its work, and asks again when that home says that it is ready.
- **A home** finds holds by their line, in a hash table. Its far pages are in up to 16 *parts*, each with a lock, and a vote takes those in turn. A peek takes no lock.
- **A cut undoes open chunks.** A commit belongs to the epoch in which it was decided. A new view drops every hold.
- **Progress.** Chunks that keep failing get shorter, and after ten in a row the vCPU takes the whole page. While none commits, its spells on whole pages double.
- **Locality.** A home sees every peek and vote, and tells a node which pages only one of its vCPUs uses. Those come whole. A vCPU stays with the worker whose core has cached its lines.
- **Placement.** A node starts to rent after some hundreds of misses that are scattered over far more than its cache, or are a fight. The vCPUs are then spread for as long as
  any node is busy with lines, through new views too. They gather while their chunks keep undoing each other, are tiny or stand still. A table that one node might hold is left to the trials.
  [The journal](chunks-by-default.md) has the rules.

## Lending

A kernel's CPUs share much, and its programs often share little. So one node may keep every vCPU, and *lend* each hart to the node that the view names
while it runs a program. A hop is one message, and takes no cut. `engine/src/dispatch/lending.rs` has the rules.

- **The borrower runs only user mode,** on pages, lines or chunks. It gives the hart back before any trap, when the timer is due, and when it is recalled.
- **Interrupts and fences** stay on the *kernel's node*, and recall the hart. A fence is acknowledged when the hart is back, and the next loan tells the borrower's TLBs.
- **Only the kernel's node saves the vCPU.** A borrower sends it the hart's registers just before each cut. A move or a new view ends every loan.
- **Policy** sends a hart out after a quiet run, and keeps it back once its traps and misses cost more than a core gains. Threads that fight are *grounded* together.

Harts are lent when spreading has stalled a kernel that cannot be gathered, while threads fill new memory, and while they share a vast table behind slow links. [`SPANVM_LENDING`](../docs/heuristics.md) makes that more often, and [the journal](lending.md) compares the choices.

## Losing a node

Nodes exchange heartbeats. When one has been silent for 1.6 s, every vCPU stops, and the leader of the log holds a **roll call**. If all
the others hear each other and none hears that node, it is evicted. Any other silence evicts nobody, and the guest stays **frozen**.
Heartbeats count only while work progresses. Some follow a full-size probe in their lane, so a path that loses large packets falls silent.
Two nodes with a stuck lane between them drop each other's heartbeats, and a node with a hung worker drops everyone's.

Heartbeats share the workers, and so may be late. In a cluster of up to 64, a thread of its own also sends a **keepalive** every 50 ms, and asks the host when each peer's last bytes arrived.
A peer is *overdue* after six times the longest gap of the last ten minutes, and after 0.4 s at the least, or 0.8 s if its host has stopped acknowledging, since TCP backs off (`membership/gaps.rs`). If it is the only one, both parities are whole, no disk is bad and no move is under way, the roll call is held at once.
That stops no vCPU unless it evicts.
Time decides only when a node is given up on. Whether a commit or a view stands is decided by its place in the log.

Failover, joining and draining all lead to a **new view** by one path. Every node undoes its open epochs, drops its copies, and starts with an empty
directory. The vCPUs and devices are restored from their checkpoints, on whichever nodes the view names, and the guest's clock goes back to the commit.
A planned view first stops the guest and commits, so that there is nothing to undo.

A node that **refuses** a message, or lacks a checkpoint that it should keep, takes no further part in its view, so that epoch never commits (`engine/src/refusal.rs`).
The log then makes a view with the same members. The guest freezes instead if it has no commit, or at the third refusal in a row, with fewer than 32 commits between each and the next.

A slab changes its home in one way: the new home inherits a parity that covers it.

- After a loss, that is the slab's stripe. The other slabs are read and XORed out of it, so the lost slab comes back in the place of
  its parity. The guest runs meanwhile, and the pages that it misses are rebuilt first.
- For a move, a mirror is first filled on the new home, beside the stripes that protect the guest meanwhile. Joiners come in one at a time.

**Every view fits.** Each member tells the log how large its spill file could grow, and allocates what a view asks for as that begins. A move that does not fit is made
in *batches*. Parity that does not fit after a loss is left unmade until there is room. Room can go, so no new stripe is seeded until each member
that needs its file for one has told the log that its *claim* is met (`membership/claim.rs`). If one is refused or late, the view's new stripes are given up while they are still empty.

Rebuilding a slab and filling, or *seeding*, a new stripe are one operation, **repair by reading** (`protection/repair/`). A parity's holder reads pages from their homes as of
the last commit, up to 64 KiB at a time, and notes which slabs each row includes. A commit applies a slab's deltas only to those rows. So reads never wait for commits, and a view may interrupt them.

Each checkpoint has a backup for each parity. A stripe that loses a part is **degraded**: its lost slabs take its parities in order,
and a spare one is kept up to date until new stripes are whole. So a second loss may come at any step. A roll call names two members only
once both are known to be gone. No plan lowers the *margin*, which is the fewest parities that any slab has, but for a drain after which only one fits (`membership/margin.rs`).
Five members have five voters, even while one is being drained.

Committed output, disk writes, the confirmation of input and a halt pass a **gate**, which is open while the log says that one more loss would be survived (`membership/ledger/survival.rs`). After one loss that takes one commit.
With no parity to spare it takes the whole repair. The gate has no deadline, but [a long wait](../docs/operating.md#surviving-two-losses) stops the guest and its clock (`engine/gate_wait.rs`).

A mirrored **pair** outlives either member, since every commit is in both logs (`membership/ledger/pair.rs`). Neither can tell a death from a partition, so `evict` records in the state folder a *warrant* for one of them.
That one takes the other's vote, commits its whole log, and fails over with the next node that joins.

Where RAM is not ample, **Q is on disk**, as a log of changes for each 256 rows (`protection/logged_column.rs`). A commit appends to a backlog in RAM. While that is full the next commit waits, but no worker does. One thread writes the logs, and adds each up
when it has grown to two or three times its rows (`memory/logs/`). Nothing is synced, and Q is read only by a scrub, a second loss or a snapshot. If its disk is stuck or loses a log, the node says so
before it reports another epoch. A stuck Q no longer counts, but still serves a failover for two commits. The node stays a member, and a planned view makes new stripes, whose Q goes to the folders that have room.

The disks have three **replicas**, where so many members have room, and a write needs two *sealed* copies, as with Ceph's `size` and `min_size`. So a loss holds no write up,
and the new third is filled meanwhile. Writes wait for that copy only once it is 8 MiB behind, or has been sent its seal. A view adds a replica. The log seals it, or *gives it up* if its disk is full, failing or hung, within the view
(`membership/replicas.rs`), and that node stays a member. A sealed copy is given up only while two others are good, and those record it before the next write completes,
so recovery never trusts a copy that has missed one. The devices cannot leave a bad disk until memory is whole, so their own copy can be given up too, and another replica then reads for them. Joins, drains and suspensions wait for a fill that is under way. An eviction does not.
A write that lacks room waits, however long, and is made again if only its sync lacked it. A disk leaves its replicas only on proof that the copy is the newest (`disk/src/proof.rs`).
When a member is late, every node tests its disk. The roll call gathers the results, and the failover chooses a disk that is *in doubt* last.

To **suspend** the guest is to enter a planned view that is *held*, in which nothing runs. Each node writes what would outlive that view to its folder, as its *share*: slabs, parity and
checkpoints. The log ends when all have. To **resume** is to read the shares back and enter the next view, and a share that is missing is one more lost node.
The snapshot is *spent* before anything new of the guest is seen: output, a frame, its halt, the confirmation of input, or a change to a disk. All of these wait until two members
have said in the log that their folders are marked, so that a stale snapshot is refused without any one folder. Clients copy that word to the state folder.

## Making it fast

Nothing above needs any of this, and [each can be switched off](../docs/heuristics.md).

| Problem | Answer |
|---|---|
| Misses come one after another. | **Stride prefetch** requests up to 128 pages ahead of a stream. **Runahead** runs a copy of a waiting vCPU, only to learn its next misses. The **write predictor** asks to write at a load that is usually followed by a store. |
| A lock's page bounces between its waiters. | **Delegation** sends the vCPU's registers and a little code to the home, which runs the next few instructions, or holds them in a wait queue until the word changes. |
| A gathered kernel's misses each wait for a round of programs that thrash. | It resumes its quantum **first**. |
| Several nodes write one page all the time. | The page is **time-sliced**: it stays on each node for a while, and the vCPUs there get equal shares of it. |
| A test-and-set lock is a lottery, which a vCPU can lose for seconds. | Waiters for a page are woken by **seniority**, which is how long they have only polled. One that is starving asks to write, and so beats the readers on other nodes. |
| A booting kernel counts vCPU 0's ticks, which wait while it queues for a lock. | In a long, spread boot, any other vCPU that has queued so **backs off**, and the queue stays short. |
| Many vCPUs wait for one that was interrupted. | That vCPU is **boosted**: it runs first, its messages leave at once, and the epoch keeps room for its writes. A busy node sets one worker aside as a **dedicated poller** for such work. |
| The vCPUs share so much that one node would be faster. | They are **gathered** on one node, or **spread** again, at a cut. Markers carry each node's tally of the epoch, from which the node with the devices decides for all. Either is tried when it looks promising, and kept if the guest gets faster. What spreading has saved pays for more trials, so the choice follows a program's phases. A vCPU that fighting has stalled gathers them, however fast the rest are. On a slow link they stay with the devices. Memory does not move. |
| Slow misses stall a spread kernel. | Its **lag** is summed over all nodes, and gathers the vCPUs. If they cannot be gathered, one node keeps the kernel and [lends](#lending) the harts, until a minute after the cause has passed. |
| Several programs run, and the threads of some share much. | Each such program's vCPUs are **grouped** on a node of their own, and the rest stay spread. Markers say which address space each vCPU ran in. |
| Heavy writers use up an epoch's room, and fill the links. | Every vCPU, and the devices, have a **share** of pages that a full epoch still grants. While an exchange waits for commits or a vCPU is stalled, commits are **hurried**: epochs write and seed less. |
| A cut takes away a gathered node's right to write. | The node holds **credit**, which is room for undo that a home has given in advance, and so writes again with no round trip. |
| A gathered node's cache is too small. | One node may be a **hub**, which is home to nothing, so that all of its memory is cache. Cold copies are **compressed** by leaving out their zeros, as are pages on the lanes. **Load control** lets few vCPUs run at a time. |
| A failover leaves every cache cold. | For a second of **recovery grace**, only pages that are missed are rebuilt, unless output waits for the rest. On a slow link, the last **working set** is prefetched, and exchanges prolong the grace to three seconds. |
| Rebuilding and seeding leave too little for the guest. | When the tallies show a **stalled** vCPU, all nodes give it another second of grace, for at most half of the time. |
| Other work keeps the host's cores busy. | Workers that wait long for a core take the host for **loaded**, and sleep where they would poll or yield. A lasting load counts as a slow link. |
