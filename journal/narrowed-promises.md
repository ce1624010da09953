# Promises that were narrowed

**The problem.** The documents had taken back parts of their own promises, so a separate review listed each at its full strength, as of 648de4d, and noted every narrowing and fix beside it.
After some rounds a reader had to work through three wordings to learn today's rule.

**The choice.** [The list](../tests/promises/list.md) states today's rule under the same number. Where a bug still breaks a promise, the promise stands and is marked.
Dropping the old wordings would have hidden any softening, so they are kept here.

| | As first made, and what became of it | Source at 648de4d |
|---|---|---|
| P4 | That holds of all output: none leaves while one more loss would destroy the state behind it. *Narrowed: output is held only as long as the five seconds allow, so a large guest speaks while it is "not protected", and any does on two nodes (README; usage.md, When things fail). The brief itself lets a second loss freeze it. Now: output waits with no deadline, except on two nodes, with no room for any parity, or with `--unprotected-output`.* | brief, third promise, read strictly |
| P6 | On a partition the guest freezes, and emits nothing new. *Narrowed: one node that is cut off counts as lost, and one that is cut one way may be either (README; promises.md, The faults).* | brief; usage.md, When things fail |
| P7 | On a second loss before protection is back, the guest freezes rather than run split. *Narrowed: a second silence during recovery may freeze it or not (promises.md). Now: a guest with a second parity may go on (P168).* | brief; README |
| P8 | A failover pauses the guest for at most 5 s. *Narrowed by P11 to P15. Narrowed again: with no parity to spare, output waits for the whole repair (usage.md, Surviving two losses).* | brief; README; operating.md; `plan` |
| P11 | The 5 s hold on slow links: 3 ms round trips at 65 MB/s. *Narrowed as P8 is.* | brief; promises.md, The faults; scale.md |
| P12 | They hold there with the vCPUs spread. *Narrowed: "up to 10" (README, Limits); "far more" (usage.md, For checkers). Now: a kernel that stalls is kept on one node, which lends its harts.* | brief |
| P13 | They hold on a loaded host. *Narrowed: "up to 8 s" at five times the cores (promises.md, What it does not check).* | brief |
| P15 | They hold for Linux with 384 vCPUs and 1.5 TB on 8 to 10 nodes. *Narrowed: "11 to 18", and never tried at 1.5 TB (README, Limits; scale.md, What was not).* | brief |
| P18 | All of this holds with hundreds of nodes on one machine. *Narrowed: 256 with little slack, and 1,000 did not start (scale.md).* | brief |
| P23 | So is one with a single hung worker thread. *Narrowed: not always if it hangs in its sleep (known-issues.md).* | operating.md, A node is dead |
| P36 | A drain moves everything off a node, with no rollback and no time unprotected; the node exits with 0. SIGTERM to a node drains it. *Now: that drain begins after 2 s, and not if the others are told to stop too (P165).* | usage.md, Maintenance; operating.md, Taking a server out |
| P45 | After two nodes have died, the disk has every write that the guest saw confirmed, as long as one replica can be read. *Now: a replica that is not proven to be the newest takes `--stale` (P156).* | README, Limits; operating.md, The guest is lost |
| P47 | It then has the completed writes that were not flushed, too. *Narrowed: the disk calls its cache "write back", and operating.md admits to half-written blocks. Now: a write completes only once it is synced, and the narrowing is gone.* | operating.md ("every write that the guest saw confirmed"); promises.md ("every confirmed write") |
| P48 | After a power cut, `recover-disk` and `cp` give the disk back. *Narrowed: they refuse it without `--unchecked` if the guest wrote since its last flush (operating.md). Now: that narrowing is gone. Narrowed again: only on the proof of P156, and otherwise with `--stale`.* | README, Limits; usage.md, Every node loses power |
| P52 | With proof that the guest is lost, the client says so and ends with 125 after ten seconds. Silence is no proof. *Now: also if one server stays off.* | usage.md, When things fail |
| P53 | A replica whose disk hangs is named by `status` after 10 s, and replaced within 30 s. Its node rejoins when the disk answers. *Now: the node never leaves, so it has no need to rejoin. Only its replica is given up, and it can have one again when the disk answers (P118).* | operating.md, A node's disk hangs; promises.md |
| P55 | A node whose disk fills under a replica leaves, loses nothing, and rejoins when there is room. *Now: the node stays, and nothing is lost. Only its replica is given up, and it can have one again when there is room (P118).* | usage.md; operating.md, A node's disk is full |
| P56 | A damaged block is never given to the guest: it is mended from the other replica, or its node leaves. *Now: there are two other replicas to mend it from. One that cannot be mended is given up, and its node stays.* | operating.md, A replica is damaged |
| P57 | No error on a job's disks ends in success: with no replica to write or read, the run ends with 125. *Now: full disks are no error, and are waited for (P158).* | usage.md, When things fail; promises.md |
| P58 | The guest never reads a damaged page of a spill file; its node exits with 1. *Now: unless it can work the page out from others.* | operating.md, its spill file |
| P64 | A crash or power cut in `suspend` or `resume` leaves the guest or its snapshot, until output has left. No part of a snapshot is resumed. *Narrowed: below its table, usage.md calls a snapshot stale once anything has passed in either direction. Now: input counts only once a commit has taken it. Narrowed again: it holds only from when all shares but one are written.* | usage.md, the table; promises.md |
| P68 | SIGTERM and Ctrl-C reach COMMAND once, and its results, disk and status come back. *Now: on a protected cluster SIGTERM comes 2 s later, and not if the guest is being suspended (P165).* | usage.md, Ending a job early |
| P73 | After SIGKILL or SIGHUP (129) the guest runs on, and `attach` goes on from the next byte and forwards the same ports. *Narrowed: unfinished stdin needs its source (P161), and a file must prove where its output stopped (P160).* | usage.md, The client dies |
| P75 | After the client's machine loses power, `attach` makes a file on stdout, and `--out`, exact. An old state folder serves too. *Narrowed: if the cut has left zeros or old blocks in the file, `attach` refuses it until it is cut (P160).* | usage.md, When things fail |
| P77 | A guest has one client, a folder one guest, and a `--disk` one run. *Now: `rm --force` frees a copy of a local run's folder, and touches nothing of the original.* | usage.md |
| P92 | Stock assemblers give the right contigs. *Narrowed: two abyss runs had one 31-mer more than QEMU's (performance.md).* | brief; README; benchmarks.md |
| P115 | Under Slurm a job has its command's output and status, outlives a server, and is suspended and requeued at its time limit. *Narrowed: not if its first server dies.* | operating.md, With Slurm |
| P118 | A disk that is full or hangs is no loss of a node, so the guest still survives one. *Narrowed: its node "leaves as if it had died" (operating.md). Now: it stays.* | brief, third promise |
| P126 | A link is kept if it leads to another result, and a result with a path of spanvm's gets `.from-guest`. The client says what it left out or renamed. *Now: other links give way to copies, and what is left out or renamed gives 125 (P162).* | usage.md, With a COMMAND |
| P128 | A client ends a guest only when it is told to, or the guest is over, and a first signal goes to COMMAND. *Narrowed: refused calls pass for proof (security.md, The key). Now: they count as silence.* | usage.md, When things fail |
| P136 | The guest is not given the cluster's key. *Narrowed: only a share hides it. Now: `--in` leaves it out too.* | security.md, Whom it trusts, The guest |
| P140 | A folder that is full or hung just when a loss gives it more to hold costs only protection, which returns when it is mended. *Narrowed: if it fails later, the guest may be frozen until then (operating.md).* | operating.md, The folders have little room |
| P142 | A copy that the rest of the run shows to be stale is refused, unless `--stale` is given. *Now: so is any copy that is not proven to be the newest (P156).* | usage.md, Every node loses power; operating.md, The guest is lost |
| P144 | With `--out` or `--disk`, a process that may yet write a result is waited for. If that runs out the status is 125, but a daemon leaves it as it is. *Now: a daemon is no exception, and gives 125 too, unless `--kill-leftovers` is given.* | usage.md, When the command ends |
| P145 | Old blocks never pass for output. If `attach` cannot tell them from another writer's lines, it fails and says where to cut the file. *Now: it always fails so.* | usage.md, When things fail |
| P146 | A replica's disk that hangs during a failover, after it has passed its test, leaves the pause within 5 s too, and costs no node. *Narrowed: the devices move off it only once memory is whole (known-issues.md).* | brief; operating.md, A node's disk hangs |
| P153 | If the disk of the node with the devices fills during a repair, they use the other replicas until they can move. That costs no node, and no wait of 5 s. *Narrowed: not if it hangs, and over 7 s if output was held (known-issues.md). Now: it does not say which replicas are used meanwhile.* | operating.md, A node's disk is full |
| P154 | The copy that they have given up never passes for the disk. *Narrowed: if its disk refuses every change, only the rest of the run can tell (known-issues.md).* | usage.md, Every node loses power |
| P157 | A backup of all of a run's folders does not pass for its disk or its snapshot. *Narrowed: only if a client saw later writes, and `.FILE.generation` is kept (known-issues.md). Now: proof takes a generation that is no copy, so that file may be in the backup too.* | operating.md, Which copy is the newest |
| P168 | With `--second-parity`, any two nodes may be lost, together or one during the other's repair. *Now: that needs no flag (P171). Narrowed: it takes five nodes or more.* | usage.md, Surviving two losses |
