# The causes that recur

[The accounts](README.md) are of nearly 600 bugs, and most are one of these thirteen. Each was first mended case by case, and went on coming until one rule replaced the cases.
Hold a change against the last column. The grouping is a model's, from the accounts' summaries, and has no counts, since many bugs have two causes.

## Believing too little evidence

| Cause | Seen in | The rule now |
|---|---|---|
| **An error passed for an answer:** for the end of a file, an empty folder or a missing mark. | [stdin-error-passes-for-its-end](stdin-error-passes-for-its-end.md), [fault-passes-for-absence](fault-passes-for-absence.md), [unread-shares-pass-for-none](unread-shares-pass-for-none.md), [runner-drops-errors](runner-drops-errors.md) | Only "no such file" means absence. Any other error stops the client with 125 and leaves the guest waiting. `--pass-read-errors` is the user's choice. |
| **Silence passed for death.** A refused call, or one cut-off member's word, ended a live guest. | [refused-calls-end-a-live-run](refused-calls-end-a-live-run.md), [sigterm-behind-a-firewall](sigterm-behind-a-firewall.md), [one-frozen-member-ends-a-live-run](one-frozen-member-ends-a-live-run.md) | Silence proves nothing. A guest is ended only on the word of two members, or of the operator. Time decides when to give up on a node, never whether a commit stands. |
| **An old copy passed for the newest.** A lost node's folder, or a backup, cannot know what came after it. | [stale-folder-alone](stale-folder-alone.md), [backup-of-everything](backup-of-everything.md), [older-snapshot-resumed](older-snapshot-resumed.md), [resume-adopts-an-older-replica](resume-adopts-an-older-replica.md) | Whoever goes on without a copy records that first, in two places. A copy is used only on [proof](../newest-copy.md), and otherwise only by `--stale`, into a new file. |
| **A name passed for the thing.** A path was moved, swapped, or used by the next run. | [stop-ends-the-next-run](stop-ends-the-next-run.md), [swapped-folder-mixes-versions](swapped-folder-mixes-versions.md), [summary-led-astray](summary-led-astray.md) | Resolve a path once, follow no link on it afterwards, and check the run's id or the file's identity at each use. |
| **A guess at what the job meant.** A process looked idle, or one log looked like a result. | [resting-writer-killed](resting-writer-killed.md), [timed-writer-killed](timed-writer-killed.md), [empty-result-frees-the-disk](empty-result-frees-the-disk.md) | [Do not tell a server from a writer](../whole-answers.md): wait for all, then say 125. When in doubt [keep the disk](../work-that-stays.md). Status 0 means that everything is out. |

## Acting before it is safe

| Cause | Seen in | The rule now |
|---|---|---|
| **Something left while one more loss would have undone it.** Each kind of output had its own check, with a deadline. | [output-while-unprotected](output-while-unprotected.md), [stdout-on-two-nodes](stdout-on-two-nodes.md), [write-passes-a-closed-gate](write-passes-a-closed-gate.md) | All output passes one gate, which the log opens and which has no deadline. |
| **A plan took away protection** before its replacement was whole. | [join-takes-the-last-parity](join-takes-the-last-parity.md), [parity-given-up-beside-a-loss](parity-given-up-beside-a-loss.md), [bad-plan-ends-every-node](bad-plan-ends-every-node.md) | No plan lowers [the margin](../the-margin.md), and one place checks that for every plan. |
| **Room was assumed.** A view or a snapshot needed disk that had gone. | [join-without-spill-room](join-without-spill-room.md), [one-loss-without-spill-room](one-loss-without-spill-room.md), [spill-room-counted-twice](spill-room-counted-twice.md) | Every view fits, and room is reserved before it is used. [No room means wait](../no-room-means-wait.md), never exit. |
| **A command died between two steps,** or failed and took effect later. | [resume-after-client-power-loss](resume-after-client-power-loss.md), [failed-stop-ends-the-job-later](failed-stop-ends-the-job-later.md), [full-folder-strands-a-snapshot](full-folder-strands-a-snapshot.md) | A run is [one state machine](../one-state-machine.md). Each step is recorded before it is taken and can be taken twice, and a model cuts the power at every one. |
| **spanvm repaired a user's file,** and could not tell its own bytes from another writer's. | [notice-over-true-zeros](notice-over-true-zeros.md), [stale-blocks-beside-a-writer](stale-blocks-beside-a-writer.md), [shared-position-loses-lines](shared-position-loses-lines.md) | [Only append](../append-only.md). If the tail proves nothing, refuse and give the offset. |

## Waiting, growing and trusting

| Cause | Seen in | The rule now |
|---|---|---|
| **One slow thing held up the rest:** a hung disk, a full pipe, or a flood of bulk work. | [hung-disk-holds-writes](hung-disk-holds-writes.md), [full-stderr-deafens-the-client](full-stderr-deafens-the-client.md), [writers-stall-the-guest](writers-stall-the-guest.md) | What can block has a thread and a bounded queue of its own. A bad disk [costs its replica, not its node](full-disk-then-one-loss.md). Every vCPU keeps a share. Waits on loaded hosts are [still open](../../docs/known-issues.md). |
| **The guest or a stranger chose a size or a path.** | [share-requests-pile-up](share-requests-pile-up.md), [symbols-fill-memory](symbols-fill-memory.md), [strangers-link-in-an-input](strangers-link-in-an-input.md) | Every queue has a bound and every parser a fuzzer. Names are walked one part at a time, and another user's file is not believed. |
| **Two nodes each decided** what all must agree on. | [vcpu-on-two-nodes-after-a-repair](vcpu-on-two-nodes-after-a-repair.md), [joiner-with-other-settings](joiner-with-other-settings.md) | [One node decides](../one-placement.md), settings travel with the guest, and a refused message undoes its epoch. |

A test that fails now and then has been as costly as any of these, since it holds back all work. Some such tests had found a real bug, and others had [a race of their own](make-test-fails-now-and-then.md).
So none is retried or eased: its cause is found, and a wrong test is replaced by one as strict.
