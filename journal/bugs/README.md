# Bugs

Read [the causes that recur](causes.md) first. Each account says how the bug showed, its cause, its fix, its test and what the fix cost. The open ones are the [known issues](../../docs/known-issues.md).

These are seconds of `idba_ud` on H. pylori, on ten nodes, in alternate runs of `648de4d` and of four stages of the fixes. Every run's contigs passed the benchmark's check. Only the cells of one row can be compared.

| | Before | After | The largest node's MiB beyond its cap: before | After |
|---|---|---|---|---|
| `3f948eb` | 92.1, 90.2, 86.5 | 90.0, 89.7, 87.3 | 122, 128, 136 | 162, 145, 154 |
| `b9d9b6c` | 83.4, 86.8, 90.4 | 88.0, 81.1, 87.3 | 126, 136, 132 | 152, 159, 153 |
| `b40ad0e` | 124.8, 79.8, 86.3 | **131.6**, 78.5, **132.2** | 120, 132, 136 | 153, 164, 158 |
| QEMU, just before each of those | 75.3, 49.7, 48.8 | 79.5, 47.8, 52.3 | | |
| How long the machine's cores waited for their host in each | 22, 2, 1 | 46, 0, 209 | | |
| `f783b85` | 100.7, 93.0, 91.4 | 94.6, 88.6, 83.5 | 135, 132, 142 | 151, **166**, 153 |
| QEMU, just before each of those | 55.3, 53.8, 53.1 | 56.3, 56.9, 56.2 | | |
| How long the cores waited | 33, 16, 1 | 7, 21, 1 | | |
| `f783b85`, with abyss | 67.7, 70.1, 68.8 | 67.8, 74.2, 67.8 | 140, 155, 153 | 156, **178**, **171** |
| QEMU, just before each of those | 45.2, 44.2, 43.8 | 51.2, 47.6, 48.0 | | |

The fixes cost no time that could be measured: the two slow runs of `b40ad0e` were on a busy host. From that stage on, the 31-mers were compared with QEMU's, and were the same in each run.
The fixes do cost the largest node about 20 MiB, which took it past the benchmark's bar of 160 in three of the last six runs.

The pauses below are in seconds, from alternate runs on a quiet machine of 32 cores. Only the two cells of a row can be compared.

| | Before | After |
|---|---|---|
| The first fixes (`3f948eb`): 256 nodes | 5.12, 3.32, 3.08 | 3.94, 3.41, 3.60 |
| The same: the storm, with the pages on the victim | 2.13, 2.40, 2.11 | 2.16, 2.05, 1.90 |
| [Held output](stdout-while-unprotected.md) and claimed room (`354fcbe`): 256 nodes | 4.19, 3.42, 3.60 | 3.53, 3.47, 3.60 |
| The same: Linux with 384 vCPUs and 32 GiB, of which 2 are written | 2.63, 2.64, 2.40 | **4.13, 3.55, 3.53** |
| That guest's longest wait with no fault | 3.15, 4.15, 2.66 | 4.74, 2.86, 1.99 |

At `b40ad0e`, [the full size](lockups-at-full-size.md) paused for 3.1 s, and waited 1.7 s with no fault. At `f783b85` that was 3.2 and 1.5 s. Each is one run.

## Guests, disks and snapshots

| | | |
|---|---|---|
| [damaged-last-batches](damaged-last-batches.md) | A guest could resume from redo logs that its disk was ahead of | mended |
| [completed-write-lost](completed-write-lost.md) | Completed disk writes were gone after a power cut | mended |
| [backup-of-everything](backup-of-everything.md) | A backup of everything that is left of a run passed for the newest | mended |
| [full-only-at-sync](full-only-at-sync.md) | A disk that was full only at the sync halted the guest | mended |
| [removed-folders-lose-the-disk](removed-folders-lose-the-disk.md) | Removing the replicas' whole folders lost the disks | mended |
| [shutdown-signals-the-job](shutdown-signals-the-job.md) | A client that was shut down with the rack ended the job | mended |
| [damaged-spill-in-a-rebuild](damaged-spill-in-a-rebuild.md) | A spill file that is overwritten during a rebuild loses the guest | **open** among three or four nodes |
| [damaged-spill-then-one-loss](damaged-spill-then-one-loss.md) | Damage lay unread in a spill file, and the next loss ended the guest | mended |
| [declined-replica-never-moves](declined-replica-never-moves.md) | Protection never returned after a node had no room for a replica | mended |
| [disk-fills-before-its-claim](disk-fills-before-its-claim.md) | A disk that fills just before a failover loses the guest | mended |
| [dropped-node-captures-idle-cluster](dropped-node-captures-idle-cluster.md) | A node that came back late kept the whole cluster busy | mended |
| [dropped-node-outlives-its-guest](dropped-node-outlives-its-guest.md) | A node that came back after its guest was forgotten kept the cluster busy | mended |
| [failed-write-back-loses-pages](failed-write-back-loses-pages.md) | A disk that failed writes for a while lost spilled pages | mended |
| [failed-write-back-under-overlay](failed-write-back-under-overlay.md) | On overlayfs, a disk that failed writes still lost spilled pages | mended |
| [flapping-node-freezes](flapping-node-freezes.md) | One server that kept crashing froze the guest for good | mended |
| [full-disk-exceeds-node-memory](full-disk-exceeds-node-memory.md) | On a full disk, a node holds more than its `--node-memory` | mended |
| [full-disk-then-one-loss](full-disk-then-one-loss.md) | A full disk and one loss cost the guest | mended |
| [given-up-copy-alone](given-up-copy-alone.md) | `recover-disk --from` gave the copy that the devices' node had given up, and exited 0 | mended |
| [join-without-spill-room](join-without-spill-room.md) | A healthy node joined, and the guest was lost | mended |
| [large-devices-checkpoint](large-devices-checkpoint.md) | One death ended a protected guest whose output was waiting | mended |
| [large-sync-loses-the-guest](large-sync-loses-the-guest.md) | A large `sync` lost the guest | mended |
| [zeros-time-out-write-back](zeros-time-out-write-back.md) | A long run of zeros timed the write-back out | mended |
| [little-damage-in-a-rebuild](little-damage-in-a-rebuild.md) | One damaged page of a spill file lost the guest during a rebuild | mended |
| [older-snapshot-resumed](older-snapshot-resumed.md) | The first of two snapshots was resumed | mended |
| [one-loss-without-spill-room](one-loss-without-spill-room.md) | After one loss, the other nodes exited one by one | mended |
| [output-while-unprotected](output-while-unprotected.md) | A write was confirmed while the guest was unprotected, and the next loss took it | mended |
| [recover-disk-ends-suspended-guest](recover-disk-ends-suspended-guest.md) | `recover-disk` threw a suspended guest away | mended |
| [recovery-refused-after-power-cut](recovery-refused-after-power-cut.md) | Sound replicas were refused after a power cut | mended |
| [rested-disk-ends-the-run](rested-disk-ends-the-run.md) | Writes waited, and could fail, beside a disk that had room | mended |
| [resume-after-client-power-loss](resume-after-client-power-loss.md) | After the client lost power in a resume, the snapshot was called damaged | mended |
| [resume-behind-confirmed-writes](resume-behind-confirmed-writes.md) | A guest was resumed from before writes that it had seen confirmed | mended |
| [rolling-restart-of-three](rolling-restart-of-three.md) | Restarting three nodes one after the other lost the guest | mended |
| [shared-room-looks-separate](shared-room-looks-separate.md) | Folders with device numbers of their own counted the same room twice | mended |
| [sigterm-behind-a-far-tunnel](sigterm-behind-a-far-tunnel.md) | SIGTERM to a node lost a guest, if another member was in a container and its tunnel was down | mended |
| [sigterm-behind-a-firewall](sigterm-behind-a-firewall.md) | SIGTERM to one node lost a guest while a firewall refused the calls between its nodes | mended |
| [sigterm-beside-a-kill](sigterm-beside-a-kill.md) | A node that was told to stop left just after another had died | mended |
| [sigterm-ends-unprotected-guest](sigterm-ends-unprotected-guest.md) | SIGTERM to its nodes ended a guest | mended |
| [sigterm-in-a-container](sigterm-in-a-container.md) | SIGTERM to a node in a container lost a guest while a firewall refused its calls | mended |
| [sigterm-without-room](sigterm-without-room.md) | SIGTERM to a node ended a guest that had no room for its parity | mended |
| [snapshot-spoiled-by-input](snapshot-spoiled-by-input.md) | One line of stdin made the only snapshot stale | mended |
| [snapshot-waits-for-a-hung-disk](snapshot-waits-for-a-hung-disk.md) | A resumed guest's first output waits for a hung disk, if only two of the snapshot's members are left | **open** |
| [spill-fails-in-a-rebuild](spill-fails-in-a-rebuild.md) | A spill file that failed for a moment during a rebuild lost the guest | mended |
| [spill-room-counted-twice](spill-room-counted-twice.md) | Nodes on one disk each counted on all of its room | mended |
| [stale-replica-blocks-protection](stale-replica-blocks-protection.md) | A restarted node needed twice the room for its replica | mended |
| [stale-snapshot-after-exec](stale-snapshot-after-exec.md) | A snapshot was resumed although `exec` had seen the guest go further | mended |
| [stdout-on-two-nodes](stdout-on-two-nodes.md) | Two nodes spoke unprotected | mended |
| [stdout-while-unprotected](stdout-while-unprotected.md) | Stdout and packets left while one more loss would take the guest | mended |
| [rack-shutdown-shrinks-the-guest-first](rack-shutdown-shrinks-the-guest-first.md) | SIGTERM to every node shrank the guest to two before it was suspended | mended |
| [late-node-spends-snapshot](late-node-spends-snapshot.md) | A node that joined a resumed guest late spent its snapshot | mended |
| [client-waits-for-a-server-that-stays-off](client-waits-for-a-server-that-stays-off.md) | The client of a lost guest waited for a server that stayed off | mended |
| [sbatch-removes-unsaved-disk](sbatch-removes-unsaved-disk.md) | The Slurm script removed the only copies of a disk | mended |
| [salloc-never-suspends](salloc-never-suspends.md) | A job under `salloc` was not suspended before its time limit | mended |
| [removed-replica-goes-unnoticed](removed-replica-goes-unnoticed.md) | A replica whose files were removed counted as good | mended |
| [stopped-guest-called-dead](stopped-guest-called-dead.md) | `attach` says that the nodes of a guest have died, though it was stopped | mended |
| [stopping-node-leaves-with-the-disk](stopping-node-leaves-with-the-disk.md) | A job that had succeeded ended with 125, and its disk was not written back | mended |
| [write-confirmed-on-one-node](write-confirmed-on-one-node.md) | A confirmed write was lost with one node | mended |

## A job's input, output and files

| | | |
|---|---|---|
| [attach-out-of-descriptors](attach-out-of-descriptors.md) | Callers of a forwarded port made a job read part of a shared file | mended |
| [brief-writer-killed](brief-writer-killed.md) | A file on `--disk` or a result was cut short with status 0, while a loop kept adding to it | mended |
| [changes-behind-a-link](changes-behind-a-link.md) | Results that a daemon was still changing were cut short, and the run exited 0 | mended |
| [client-power-cut-repeats-output](client-power-cut-repeats-output.md) | Output was in a file twice after a power cut early in a run | mended |
| [clock-behind-after-resume](clock-behind-after-resume.md) | The guest's date is behind after `resume` | mended |
| [last-review-of-answers](last-review-of-answers.md) | Results were lost under a loop device and at a container's top, and four other cases | mended |
| [disk-under-another-name-not-synced](disk-under-another-name-not-synced.md) | Files were missing from a disk that the job had mounted by another name | mended |
| [exec-cuts-nonblocking-stdin](exec-cuts-nonblocking-stdin.md) | `exec` cut a non-blocking stdin at its first pause | mended |
| [failed-sync-of-stdout-forgotten](failed-sync-of-stdout-forgotten.md) | A file on stdout had a hole after its sync had failed | mended |
| [failed-write-back-beside-a-writer](failed-write-back-beside-a-writer.md) | A log kept old blocks after a failed write-back, and `attach` exited 0 | mended |
| [faulty-link-in-input](faulty-link-in-input.md) | A file server's fault made a link among the inputs lead nowhere | mended |
| [faulty-link-passes-for-dangling](faulty-link-passes-for-dangling.md) | A file server's fault made a shared link lead nowhere | mended |
| [forwarded-tail-lost-at-exit](forwarded-tail-lost-at-exit.md) | The caller of a forwarded port got a reset in place of the end of its file | mended |
| [full-state-folder-drops-stdin](full-state-folder-drops-stdin.md) | A piece of stdin was lost when the state folder filled | mended |
| [grown-disk-cannot-be-read](grown-disk-cannot-be-read.md) | `spanvm cp` called a disk damaged that had just grown | mended |
| [hangup-leaves-a-hole](hangup-leaves-a-hole.md) | A client that detached left zeros in a script's log | mended |
| [checkpoint-has-other-bytes](checkpoint-has-other-bytes.md) | After a power cut, `cp` gave another file's bytes, or lacked synced files | mended |
| [cpus-beyond-the-kernel](cpus-beyond-the-kernel.md) | `--cpus 520` gave a job 512, in silence | mended |
| [root-disk-out-of-inodes](root-disk-out-of-inodes.md) | 270,000 small inputs filled a disk of 16 GiB | mended |
| [kept-disk-gives-wrong-bytes](kept-disk-gives-wrong-bytes.md) | `spanvm cp` exited 0 and gave another file's bytes | mended |
| [killed-client-beside-a-writer](killed-client-beside-a-writer.md) | `attach` asked for a sound log to be cut, although no power had been lost | mended |
| [killed-client-leaves-a-hole](killed-client-leaves-a-hole.md) | A killed client left zeros in a log for good | mended |
| [killed-client-on-an-old-kernel](killed-client-on-an-old-kernel.md) | Before Linux 6.8, `attach` can ask for a sound log to be cut | mended |
| [late-opener-killed](late-opener-killed.md) | A result was missing, because its writer had not opened it yet | mended |
| [left-out-link-deletes-input](left-out-link-deletes-input.md) | A run exited 0, and had deleted its own input | mended |
| [line-alike-after-a-power-cut](line-alike-after-a-power-cut.md) | After a loss of power, `attach` can leave out the start of a line | mended |
| [line-that-begins-alike](line-that-begins-alike.md) | `attach` left out the start of a line, or repeated a write, and exited 0 | mended |
| [lingering-writer-killed](lingering-writer-killed.md) | A result was cut short, because its writer outlived the command | mended |
| [link-hides-stale-file](link-hides-stale-file.md) | A job that opened a changed file through a link got an error, and nobody was told | mended |
| [looping-opener-killed](looping-opener-killed.md) | A result is missing, because its writer looked like a daemon for as long as it was watched | mended |
| [moved-folder-stops-client](moved-folder-stops-client.md) | Testing a name in a shared folder that has been moved stops the client | **open** |
| [moved-guest-taken-for-lost](moved-guest-taken-for-lost.md) | A guest that had moved wholly to other servers, with no client, was taken for lost | mended |
| [notice-over-true-zeros](notice-over-true-zeros.md) | A notice was written over another writer's zeros | mended |
| [notice-with-no-record](notice-with-no-record.md) | Zeros can stay in the place of a notice, if nothing could record it | mended |
| [old-blocks-after-a-remount](old-blocks-after-a-remount.md) | A log kept old blocks after a failed write-back and a new mount | mended |
| [old-blocks-fail-attach](old-blocks-fail-attach.md) | After a power cut, `attach` asked for a log to be cut although nobody else wrote to it | mended |
| [old-blocks-in-other-logs](old-blocks-in-other-logs.md) | Old blocks stayed in a log that had a heading, or lay under overlayfs | mended |
| [old-blocks-inside-a-sendfile](old-blocks-inside-a-sendfile.md) | A log kept old blocks after a loss of power inside a large write | mended |
| [old-ledger-mixes-versions](old-ledger-mixes-versions.md) | A job read two versions of a shared file after the state folder was put back from a backup | mended |
| [older-run-overwrites-disk](older-run-overwrites-disk.md) | Ending an older run undid a newer run's writes to `--disk` | mended |
| [one-bad-entry-cuts-listing](one-bad-entry-cuts-listing.md) | A dead mount in a shared folder hid its neighbours | mended |
| [output-not-synced-at-exit](output-not-synced-at-exit.md) | A job's last output was lost in a power cut just after it had ended | mended |
| [polling-server-fails-the-run](polling-server-fails-the-run.md) | A job that leaves a polling server with its output exits 125 | | mended |
| [polling-writer-killed](polling-writer-killed.md) | Output was cut short with status 0, because its writer listened on a socket | mended |
| [power-cut-inside-a-write](power-cut-inside-a-write.md) | `attach` can ask for a log to be cut, although nobody else has written to it | mended |
| [refused-attribute-fails-the-run](refused-attribute-fails-the-run.md) | No job could write to a file whose attributes were refused with an unusual error | mended |
| [refused-calls-end-a-live-run](refused-calls-end-a-live-run.md) | `stop` recorded a live run as ended | mended |
| [removed-share-looks-empty](removed-share-looks-empty.md) | A shared folder that was removed and made again looked empty | mended |
| [report-after-two-outages](report-after-two-outages.md) | A socket with `IP_RECVERR` still fails if a node dies while the client is away | **open** |
| [report-fails-socket](report-fails-socket.md) | A guest's TCP socket with `IP_RECVERR` got "No route to host" after an outage (partly open) | **partly open** |
| [resting-writer-killed](resting-writer-killed.md) | A writer that seemed to be at rest was killed, and the run exited 0 | mended |
| [resume-forgets-failovers](resume-forgets-failovers.md) | After a resume, `--summary` and `status` counted no earlier failover | mended |
| [restored-folder-repeats-output](restored-folder-repeats-output.md) | A restored state folder could repeat output | mended |
| [rolled-back-folder-repeats-output](rolled-back-folder-repeats-output.md) | A state folder whose file system is rolled back can repeat output | **open** if both witnesses are rolled back too |
| [x86-limits-ignored](x86-limits-ignored.md) | An x86-64 program's limits on its own memory have no effect | **open** |
| [rolled-back-folder-repeats-output](rolled-back-folder-repeats-output.md) | A state folder whose file system was rolled back could repeat output | mended |
| [killed-cp-leaves-its-copy](killed-cp-leaves-its-copy.md) | A killed `cp` left its copy of the root disk | mended |
| [empty-result-frees-the-disk](empty-result-frees-the-disk.md) | One empty file in `/job/out` freed a disk with the job's files beside it | mended |
| [quiet-kernel-drops-vcpus](quiet-kernel-drops-vcpus.md) | A quiet kernel dropped vCPUs unnoticed | mended |
| [rotated-log-repeats-a-write](rotated-log-repeats-a-write.md) | `attach` can repeat one write to a log that was appended to | mended |
| [runner-drops-errors](runner-drops-errors.md) | The guest's runner took errors for answers | mended |
| [self-pipe-fails-the-run](self-pipe-fails-the-run.md) | A job that left two harmless daemons exited 125 | mended |
| [share-listing-cut-short](share-listing-cut-short.md) | A job saw part of a shared folder, and exited 0 | mended |
| [shared-file-mixes-versions](shared-file-mixes-versions.md) | A job read the start of one file and the rest of another | mended |
| [shared-file-stays-stale](shared-file-stays-stale.md) | A single shared file could not be opened once it had been touched | mended |
| [shared-log-after-power-loss](shared-log-after-power-loss.md) | A file that several writers share was wrong after a loss of power | mended |
| [shared-log-shows-zeros](shared-log-shows-zeros.md) | A log that a client shares with other programs can show zeros | mended |
| [shared-position-loses-lines](shared-position-loses-lines.md) | Under `make -j >log`, a client wrote over other programs' lines, and all exited 0 | mended |
| [stale-blocks-beside-a-writer](stale-blocks-beside-a-writer.md) | Old blocks stayed in a file on stdout to which a script had added a line | mended |
| [stale-blocks-in-log](stale-blocks-in-log.md) | A file on stdout had old blocks in it after a loss of power | mended |
| [stdin-error-passes-for-its-end](stdin-error-passes-for-its-end.md) | A failed read of stdin gave the answer for a part of the input | mended |
| [stdout-after-power-loss](stdout-after-power-loss.md) | A file on stdout had zeros or repeated lines after a loss of power | mended |
| [stopped-client-cuts-power](stopped-client-cuts-power.md) | One SIGTERM to a client that had been stopped cut the power | mended |
| [disk-lock-void-on-nfs](disk-lock-void-on-nfs.md) | On NFS two runs could share a `--disk` | mended |
| [nfs-home-fails-every-run](nfs-home-fails-every-run.md) | With a home on NFS, every run without `--state` exited with 125 | mended |
| [suspended-status-has-no-failovers](suspended-status-has-no-failovers.md) | `status` counts no failover while a guest is suspended | mended |
| [timed-writer-killed](timed-writer-killed.md) | A writer that waited for a timer was killed, and the run exited 0 | mended |
| [true-zeros-after-a-remount](true-zeros-after-a-remount.md) | After a new mount, a notice was written over another writer's zeros | mended |
| [true-zeros-of-a-notices-length](true-zeros-of-a-notices-length.md) | A notice can be written over another writer's zeros, if they have its very length | mended |
| [two-clients-split-the-results](two-clients-split-the-results.md) | Two clients shared one guest, and one exited with 0 without all the results | mended |
| [unmounted-folder-forgotten](unmounted-folder-forgotten.md) | `list` forgot a run whose file system was not mounted | mended |
| [unread-stdin-stops-client](unread-stdin-stops-client.md) | A stdin that could not be read stopped the client, even if COMMAND never read it | mended |
| [workers-pipe-fails-the-run](workers-pipe-fails-the-run.md) | A job that leaves a server with workers, and a daemon, exits 125 | | mended |
| [zeros-in-a-notice](zeros-in-a-notice.md) | A file on stderr kept zeros in the place of a notice | mended |
| [zeros-in-shared-log](zeros-in-shared-log.md) | A log had zeros where the client's notice had been | mended |
| [zeros-without-attributes](zeros-without-attributes.md) | Where a file had no extended attributes, zeros stayed in the place of a notice | mended |

## Hangs

| | | |
|---|---|---|
| [drain-onto-full-disk-hangs](drain-onto-full-disk-hangs.md) | A drain never ended when the next node had no room for the replica | mended |
| [hung-mount-blocks-listing](hung-mount-blocks-listing.md) | A hung mount in a shared folder hung every listing of that folder | mended |
| [joiner-stranded-by-resume](joiner-stranded-by-resume.md) | A node asked to join for ever | mended |
| [many-nodes-never-boot](many-nodes-never-boot.md) | With little RAM for each node, Linux printed nothing and never ended | mended |
| [node-lost-while-loading-hangs](node-lost-while-loading-hangs.md) | `run` waited for ever after a node died during loading | mended |
| [rolling-upgrade-hangs](rolling-upgrade-hangs.md) | A rolling upgrade hung when the replica came round again | mended |
| [same-key-copied-again](same-key-copied-again.md) | Every node exited after the same key was copied in again | mended |
| [sigterm-lost-between-lives](sigterm-lost-between-lives.md) | A node ignored a SIGTERM that came as its guest ended | mended |
| [sigterm-to-all-never-ends](sigterm-to-all-never-ends.md) | SIGTERM to all nodes of a guest that cannot be suspended ended none | mended |
| [silenced-panic-never-ends](silenced-panic-never-ends.md) | A silenced kernel that panicked early left the run waiting | mended |
| [sleeping-worker-hangs-unseen](sleeping-worker-hangs-unseen.md) | A node whose worker was stopped in its sleep is not dropped | mended |
| [spin-loses-timer](spin-loses-timer.md) | A program that spun until a signal came hung for good | mended |
| [unlisted-node-outlives-stop](unlisted-node-outlives-stop.md) | `stop` killed no node where the kernel lists no locks | mended |

## Security

| | | |
|---|---|---|
| [confinement-gaps](confinement-gaps.md) | A confined node could listen, map its own files as code, and have another process killed | **partly open** |
| [cp-replaces-cluster-file](cp-replaces-cluster-file.md) | `spanvm cp` let a guest replace the cluster file | mended |
| [flood-locks-out-far-caller](flood-locks-out-far-caller.md) | A flood of strangers locked out a far caller that had the key | mended |
| [folder-open-by-acl](folder-open-by-acl.md) | A state folder that another user could write in passed for private | mended |
| [huge-link-aborts-cp](huge-link-aborts-cp.md) | `spanvm cp` ran out of memory on a link | mended |
| [init-in-strangers-folder](init-in-strangers-folder.md) | Another user put their own key in a new cluster's folder | mended |
| [key-copied-in](key-copied-in.md) | `--in .` gave the guest the cluster's key | mended |
| [private-folder-opened](private-folder-opened.md) | A job opened the user's private folders to everybody | mended |
| [share-requests-pile-up](share-requests-pile-up.md) | A guest could fill the client's memory with requests for shared files | mended |
| [shared-file-swapped](shared-file-swapped.md) | A job read files that were never shared | mended |
| [summary-led-astray](summary-led-astray.md) | A job had `--summary` written over a file outside `--out` | mended |
| [symbols-fill-memory](symbols-fill-memory.md) | A small program made `profile` ask for 30 GB | mended |
| [written-back-disk-is-opened](written-back-disk-is-opened.md) | A `--disk` with an access control list was opened to its group | mended |

## Stalls

| | | |
|---|---|---|
| [crowded-kernel-stands-still](crowded-kernel-stands-still.md) | Among many busy vCPUs for each core, threads that start processes stand still | mended |
| [devices-move-to-a-hung-disk](devices-move-to-a-hung-disk.md) | Writes stood still for 13 s when the devices moved to a hung disk | mended |
| [disk-fills-after-a-failover](disk-fills-after-a-failover.md) | Writes wait for a new replica, if one is lost and another's disk then fills | **open** |
| [disk-fills-behind-held-output](disk-fills-behind-held-output.md) | A write waits for held output, and then for the devices' full disk | mended |
| [disk-fills-in-a-long-repair](disk-fills-in-a-long-repair.md) | Writes stood still until memory was repaired, if the devices' disk filled meanwhile | mended |
| [disk-hangs-during-a-failover](disk-hangs-during-a-failover.md) | Writes stood still for 13 s when the devices' next disk hung during the failover | mended |
| [disk-hangs-in-a-long-repair](disk-hangs-in-a-long-repair.md) | Writes stand still until memory is repaired, if the devices' disk hangs after a failover | **open** |
| [drain-of-leader-delays-failover](drain-of-leader-delays-failover.md) | A drain of the leader delayed a failover beyond five seconds | mended |
| [eleven-nodes-fail-over-late](eleven-nodes-fail-over-late.md) | Among eleven nodes, the loss of large packets to one paused the guest for 7 s | mended |
| [hot-page-starves-a-vcpu](hot-page-starves-a-vcpu.md) | One of 128 vCPUs on a hot page stood still for over five seconds | mended |
| [hung-disk-with-spilled-pages](hung-disk-with-spilled-pages.md) | A loss beside a disk that hangs under spilled pages freezes the guest | mended |
| [kernel-waits-behind-programs](kernel-waits-behind-programs.md) | A gathered guest that thrashed took seconds to answer, and over five around a loss | mended |
| [lock-starves-among-hundreds](lock-starves-among-hundreds.md) | Among hundreds of vCPUs, some wait for a test-and-set lock for over five seconds | **open** |
| [lockups-at-boot-on-slow-links](lockups-at-boot-on-slow-links.md) | A Linux that may not be gathered reports lockups while it boots on slow links | mended |
| [lockups-at-boot](lockups-at-boot.md) | A large guest reported a lockup on every CPU while it booted | mended |
| [long-lived-nodes-fail-over-late](long-lived-nodes-fail-over-late.md) | After thirty joins, four nodes failed over as slowly as a large cluster | mended |
| [loss-beside-a-hung-disk](loss-beside-a-hung-disk.md) | Writes stood still for 25 s after a loss beside a hung disk | mended |
| [make-test-fails-now-and-then](make-test-fails-now-and-then.md) | `make test` failed now and then, on a right system | mended |
| [repeated-frames-overflow](repeated-frames-overflow.md) | Beside busy connections, a quiet one still waits out TCP's back-off after an outage | **open** |
| [slow-answer-spans-a-loss](slow-answer-spans-a-loss.md) | In a guest that spills, one loss can make an answer take 8 s | **open** |
| [slow-thaw](slow-thaw.md) | A guest stayed frozen for too long after the mending | mended |
| [spill-onto-a-hung-disk](spill-onto-a-hung-disk.md) | A loss beside a hung disk freezes a guest that must spill | mended |
| [spread-on-a-busy-host](spread-on-a-busy-host.md) | With over 48 vCPUs for each core, on a busy host, Linux stands still for over 5 s | **open** |
| [spread-on-slow-links](spread-on-slow-links.md) | A Linux that may not be gathered stands still on slow links | mended |
| [stall-behind-held-output](stall-behind-held-output.md) | A spread guest's wait can span two failovers | **open** |
| [stall-on-loaded-host](stall-on-loaded-host.md) | On a host with five busy loops for each core, a stream stands still for over 5 s | **open** |
| [stall-on-slow-links](stall-on-slow-links.md) | On slow links, a guest stood still for over 5 s around a loss or a rejoin | mended |
| [stall-spread-on-slow-links](stall-spread-on-slow-links.md) | A spread Linux stands still on slow, narrow links | open |
| [status-blind-to-a-hung-disk](status-blind-to-a-hung-disk.md) | `status` said to reconnect a node whose disk had hung | mended |
| [streams-wait-out-backoff](streams-wait-out-backoff.md) | `exec` streams and forwarded connections stood still although the guest ran again | mended |
| [writers-stall-the-guest](writers-stall-the-guest.md) | Threads that wrote much stopped everything else, with no fault at all | mended |
| [writes-wait-behind-a-fill](writes-wait-behind-a-fill.md) | A synced write waited behind the filling of a new replica | mended |

## Found at f15e914, and in its fixes

| | | |
|---|---|---|
| [added-folder-fails-the-build](added-folder-fails-the-build.md) | A read-only `--add` folder failed the build | mended |
| [apptainer-script-leaves-a-wrong-pwd](apptainer-script-leaves-a-wrong-pwd.md) | An Apptainer script's `cd` left a wrong `PWD` | mended |
| [attach-behind-a-full-pipe-is-deaf](attach-behind-a-full-pipe-is-deaf.md) | `attach` to a detached job is deaf behind a full pipe | mended |
| [attach-misses-a-lost-result](attach-misses-a-lost-result.md) | `attach` missed a result that had been lost | mended |
| [backup-one-write-behind-passes](backup-one-write-behind-passes.md) | A backup that was one write behind passed for the newest | mended |
| [bad-disk-discounts-a-parity-in-ram](bad-disk-discounts-a-parity-in-ram.md) | A bad disk held output, although its node's parity was in RAM | mended |
| [bad-plan-ends-every-node](bad-plan-ends-every-node.md) | A bad plan would end every node, or lower protection unseen | mended |
| [bad-sectors-defeat-recovery](bad-sectors-defeat-recovery.md) | One unreadable block in each replica defeated recovery | mended |
| [callers-retry-in-step](callers-retry-in-step.md) | Many callers of a small server wait for minutes | **open** |
| [chroot-as-a-user-lacks-the-emulator](chroot-as-a-user-lacks-the-emulator.md) | `chroot --userspec` lacked the emulator | mended |
| [clean-environment-changes-cpu](clean-environment-changes-cpu.md) | A clean environment changes the emulated CPU | mended |
| [client-cut-from-the-devices](client-cut-from-the-devices.md) | A client that could not reach the devices' node waited in silence | mended |
| [client-loses-large-packets](client-loses-large-packets.md) | A client whose path loses large packets stands still, and says nothing | **open** |
| [closed-stdout-never-fails-a-write](closed-stdout-never-fails-a-write.md) | No write fails when the reader of stdout has gone | mended |
| [container-dies-beside-its-copy](container-dies-beside-its-copy.md) | A job in a shared container died beside an exact copy | mended |
| [container-lacks-localhost](container-lacks-localhost.md) | `localhost` did not resolve in a container | mended |
| [container-link-gives-the-guests-file](container-link-gives-the-guests-file.md) | A link among a container's results gave the guest's file | mended |
| [container-misses-a-share-in-bin](container-misses-a-share-in-bin.md) | A container misses a share in `/bin` | mended |
| [container-on-a-disk-fails-the-results](container-on-a-disk-fails-the-results.md) | A job with a container on its `--disk` delivered nothing | mended |
| [container-on-a-disk-loses-its-links](container-on-a-disk-loses-its-links.md) | A container on a `--disk` lost a link for good | mended |
| [container-writes-into-memory](container-writes-into-memory.md) | A container's new top folders were in memory | mended |
| [containers-link-hides-tmp](containers-link-hides-tmp.md) | A container's link had an input cover `/tmp` | mended |
| [copied-folder-splits-a-pair](copied-folder-splits-a-pair.md) | Both sides of a split pair go on, from two copies of the state folder | mended |
| [copied-folder-stops-an-open-listing](copied-folder-stops-an-open-listing.md) | An exact copy of a share stops a job that is listing it | mended |
| [copy-in-its-place-ends-the-guest](copy-in-its-place-ends-the-guest.md) | A copy in the state folder's place ended the guest | mended |
| [copy-of-a-share-is-refused](copy-of-a-share-is-refused.md) | An exact copy of a share was refused | mended |
| [cp-follows-a-containers-link](cp-follows-a-containers-link.md) | `cp` follows a container's link in the guest's root | mended |
| [cp-from-folders-empties-the-users-input](cp-from-folders-empties-the-users-input.md) | `cp` from a kept disk emptied the user's own input | mended |
| [cp-mixes-two-versions](cp-mixes-two-versions.md) | `cp` gave a mixture of two versions of a file | mended |
| [cp-passes-over-a-mount](cp-passes-over-a-mount.md) | `cp` gives the guest's file in place of a container's mount | mended |
| [cp-waits-for-a-containers-share](cp-waits-for-a-containers-share.md) | `cp` waited for a client | mended |
| [cut-container-empties-a-mounted-folder](cut-container-empties-a-mounted-folder.md) | After a cut, a folder that a container had mounted is given as an empty one | mended |
| [damaged-layer-passes](damaged-layer-passes.md) | A damaged layer gave old or changed bytes | mended |
| [damaged-parity-fails-suspend](damaged-parity-fails-suspend.md) | A suspension before the scrub has found damage | mended |
| [damaged-second-parity-kills-at-suspend](damaged-second-parity-kills-at-suspend.md) | Damage to the second parity ends nodes at a suspension | mended |
| [damaged-spool-passes-for-stdin](damaged-spool-passes-for-stdin.md) | Damage to the spool of stdin reaches the job | mended |
| [dead-parity-disk-goes-unnoticed](dead-parity-disk-goes-unnoticed.md) | A dead disk under the second parity goes unnoticed | mended |
| [dead-parity-opens-the-gate](dead-parity-opens-the-gate.md) | Output left on the strength of a parity whose disk was known to have failed | mended |
| [dead-reader-hides-a-gap](dead-reader-hides-a-gap.md) | A detached job's `attach` skipped what a dead reader had left | mended |
| [death-between-two-stamps](death-between-two-stamps.md) | A node that died between two disks' stamps left a copy that was refused | mended |
| [deleted-files-keep-their-room](deleted-files-keep-their-room.md) | Deleted files keep their room on the nodes | mended |
| [detached-job-shows-an-older-log](detached-job-shows-an-older-log.md) | A detached job's output began with a file of the user's | mended |
| [disk-from-folders-fails-the-resumed-run](disk-from-folders-fails-the-resumed-run.md) | A run takes its own disk for a change after `recover-disk --from` | **open** |
| [drain-and-return-cost-the-second-parity](drain-and-return-cost-the-second-parity.md) | On small folders, a drain and a return cost the second parity | **open** |
| [drain-refused-by-a-new-life](drain-refused-by-a-new-life.md) | `drain` says that it is refused, and the node is drained all the same | mended |
| [formatting-fills-the-nodes](formatting-fills-the-nodes.md) | Zeros that the guest wrote took room on every replica | mended |
| [fresh-share-is-read-again](fresh-share-is-read-again.md) | A fresh shared file was read again every ten seconds | mended |
| [each-opening-rereads-a-share](each-opening-rereads-a-share.md) | Each opening of a fresh shared file read all of it | mended |
| [earlier-folder-excuses-a-link](earlier-folder-excuses-a-link.md) | An earlier command's working folder excused a link | mended |
| [earlier-mount-excuses-a-link](earlier-mount-excuses-a-link.md) | An earlier mount excuses a link to a container's folder | mended |
| [early-hangup-drops-the-job](early-hangup-drops-the-job.md) | An early hangup drops the job without a word | mended |
| [early-hangup-strands-a-detached-job](early-hangup-strands-a-detached-job.md) | An early hangup leaves a detached job with no client | mended |
| [early-signal-misses-execs-command](early-signal-misses-execs-command.md) | An early signal misses the command of `exec` | mended |
| [emptied-replica-passes-for-zeros](emptied-replica-passes-for-zeros.md) | A replica whose files were emptied passed for a disk of zeros | mended |
| [emulator-passes-for-work](emulator-passes-for-work.md) | The unpacked emulator passed for a job's work | mended |
| [evict-refused-after-a-second-resume](evict-refused-after-a-second-resume.md) | `evict` is refused for a pair that was resumed a second time | **open** |
| [evict-tells-a-new-life](evict-tells-a-new-life.md) | `evict` does nothing for over half a minute if the other lost node has been started again | mended |
| [exec-into-head-swallows-the-list](exec-into-head-swallows-the-list.md) | `exec` into `head` swallows the list of a `while read` loop | mended |
| [exec-rereads-a-file-in-an-older-guest](exec-rereads-a-file-in-an-older-guest.md) | `exec` never moves its stdin in a guest of f15e914 | mended |
| [failed-disk-opens-the-gate](failed-disk-opens-the-gate.md) | One loss beside a failed disk lets output leave unprotected | mended |
| [failed-evict-bars-the-other-node](failed-evict-bars-the-other-node.md) | An `evict` that fails bars the other node of a pair | mended |
| [failed-note-passes-for-a-witness](failed-note-passes-for-a-witness.md) | A note that failed passed for proof that a snapshot was spent | mended |
| [failed-note-stays-original](failed-note-stays-original.md) | A generation that missed a note still passed for an original | mended |
| [failed-stop-ends-the-job-later](failed-stop-ends-the-job-later.md) | A `stop` that failed ended the job later, or gave a snapshot up | mended |
| [failed-stop-kills-a-survivors-job](failed-stop-kills-a-survivors-job.md) | A stop that fails on the last of a pair ends the job later | mended |
| [failed-stop-kills-a-suspended-job](failed-stop-kills-a-suspended-job.md) | A stop that fails ends a job that was suspended with no client | mended |
| [failed-stop-passes-read-errors](failed-stop-passes-read-errors.md) | A `stop` that failed has read errors passed to the job | mended |
| [first-x86-program-needs-root](first-x86-program-needs-root.md) | A first x86-64 program needs root | mended |
| [flipped-seal-shortens-the-disk](flipped-seal-shortens-the-disk.md) | A flipped bit in a seal shortened the disk | mended |
| [followed-file-never-grows](followed-file-never-grows.md) | An open shared file never grew | mended |
| [forced-stop-misses-another-protocol](forced-stop-misses-another-protocol.md) | `stop --force` leaves a cluster's job of another protocol running | mended |
| [full-disk-repeats-unread-output](full-disk-repeats-unread-output.md) | A full disk repeats the output that a hangup saved | mended |
| [full-folder-strands-a-snapshot](full-folder-strands-a-snapshot.md) | A `stop` that cannot write its folder strands a snapshot | mended |
| [full-node-exits-on-waking](full-node-exits-on-waking.md) | A node with a full disk exited when it should have joined again | mended |
| [full-nodes-exit-with-the-disk](full-nodes-exit-with-the-disk.md) | Nodes with full disks exited before they had given the disk back | mended |
| [full-stderr-deafens-the-client](full-stderr-deafens-the-client.md) | A full pipe on stderr makes the client deaf to signals | mended |
| [gate-opens-without-room](gate-opens-without-room.md) | The gate opens where parity or a second replica has no room | mended |
| [good-run-refuses-its-own-disk](good-run-refuses-its-own-disk.md) | A run that has succeeded now and then refuses its own disk | mended |
| [grace-runs-out-without-a-client](grace-runs-out-without-a-client.md) | The grace runs out while a share has no client | mended |
| [grown-guest-keeps-one-parity](grown-guest-keeps-one-parity.md) | A guest that had grown kept one parity | mended |
| [grown-stack-is-not-executable](grown-stack-is-not-executable.md) | The grown part of an x86-64 stack is not executable | mended |
| [guest-keeps-ended-connections](guest-keeps-ended-connections.md) | The guest keeps forwarded connections that have ended | mended |
| [guest-reaches-another-run](guest-reaches-another-run.md) | A guest read another run's key, and replaced its files | mended |
| [guest-replaces-generation](guest-replaces-generation.md) | A result replaced the generation of `--disk` | mended |
| [half-cannot-go-on](half-cannot-go-on.md) | Half of three or four nodes cannot go on | **open** |
| [halted-pair-refuses-evict](halted-pair-refuses-evict.md) | A guest that had powered off could not be given a node | mended |
| [hangup-behind-tee-drops-output](hangup-behind-tee-drops-output.md) | A hangup behind `tee` dropped output | mended |
| [hangup-cuts-piped-input](hangup-cuts-piped-input.md) | A hangup ended the input of a job that ran on | mended |
| [hangup-gives-one-job-anothers-output](hangup-gives-one-job-anothers-output.md) | A hangup gives one job another's output | mended |
| [hangup-loses-unread-output](hangup-loses-unread-output.md) | A hangup lost the unread bytes in a pipe on stdout | **partly open** |
| [client-keeps-freed-memory](client-keeps-freed-memory.md) | The client's memory grew with each failover | mended |
| [held-console-is-dropped](held-console-is-dropped.md) | A long repair drops console output | mended |
| [hung-disk-gets-parity-again](hung-disk-gets-parity-again.md) | A hung disk gets the second parity again and again | mended |
| [hung-disk-holds-writes](hung-disk-holds-writes.md) | One hung replica held every write | mended |
| [hung-disk-says-survives-0](hung-disk-says-survives-0.md) | One hung disk makes `status` say that no loss would be survived | mended |
| [hung-replicas-silence-the-guest](hung-replicas-silence-the-guest.md) | Output waits while the disks under all replicas hang | **open** |
| [hung-witness-stops-output](hung-witness-stops-output.md) | A hung witness stopped all output | **partly open** |
| [ignored-interrupt-ends-the-job](ignored-interrupt-ends-the-job.md) | An ignored SIGINT ended the job | mended |
| [image-build-follows-a-strangers-link](image-build-follows-a-strangers-link.md) | `image build` wrote through another user's link | mended |
| [image-build-shows-private-files](image-build-shows-private-files.md) | Other users could read `--add` files during a build | mended |
| [image-build-writes-on-the-host](image-build-writes-on-the-host.md) | `image build` overwrote the host's files | mended |
| [image-size-fills-the-host](image-size-fills-the-host.md) | `image build` took a 64th of `--size` on the host | mended |
| [in-container-overrides-env](in-container-overrides-env.md) | An image's variable beat `--env` | mended |
| [input-link-leads-into-proc](input-link-leads-into-proc.md) | A link in an input led into the client's `/proc` | mended |
| [interrupt-crashes-process-one](interrupt-crashes-process-one.md) | Ctrl-C crashes a client that is process 1 | mended |
| [join-after-resume-moves-everything](join-after-resume-moves-everything.md) | The first join after a resume moves nearly all memory, and leaves it on disk | mended |
| [join-takes-the-last-parity](join-takes-the-last-parity.md) | A join takes the last parity | mended |
| [joined-container-lacks-files](joined-container-lacks-files.md) | A second command in a container lacked the first one's files | mended |
| [joined-container-lacks-the-disk](joined-container-lacks-the-disk.md) | A command that joins a container lacks its disk | mended |
| [joiner-costs-the-second-parity](joiner-costs-the-second-parity.md) | A small joiner costs the second parity | mended |
| [joiner-with-other-settings](joiner-with-other-settings.md) | A joiner kept settings that the guest did not have | mended |
| [joiner-without-chunks-freezes](joiner-without-chunks-freezes.md) | A joiner without the guest's setting for chunks froze it | mended |
| [kept-disk-empties-a-mounted-folder](kept-disk-empties-a-mounted-folder.md) | A kept disk gives a mounted folder as an empty one | mended |
| [kept-disk-empties-shared-files](kept-disk-empties-shared-files.md) | A link to a share gave an empty result from a kept disk | mended |
| [killed-x86-program-spoils-the-rest](killed-x86-program-spoils-the-rest.md) | One kill spoiled the x86-64 emulator for good | mended |
| [large-fifo-is-refused](large-fifo-is-refused.md) | A large, full named pipe is refused by `attach` | mended |
| [large-stack-limit-stops-threads](large-stack-limit-stops-threads.md) | A limit on the stack above the memory of the guest stops threads | mended |
| [last-live-replica-given-up](last-live-replica-given-up.md) | The last live replica is given up for two dead ones | mended |
| [last-parity-goes-unsaid](last-parity-goes-unsaid.md) | The client does not always say that the guest is on its last parity | mended |
| [last-parity-is-not-saved](last-parity-is-not-saved.md) | A snapshot left out the last parity | mended |
| [lent-hart-runs-twice](lent-hart-runs-twice.md) | A lent hart's work was done twice | mended |
| [limit-breaks-a-saved-image](limit-breaks-a-saved-image.md) | A limit on address space keeps a saved image from opening | mended |
| [link-name-reaches-the-terminal](link-name-reaches-the-terminal.md) | A link's name reached the terminal raw | mended |
| [link-outlives-its-container](link-outlives-its-container.md) | A link gave the guest's file once its container was gone | mended |
| [link-to-a-containers-mount-is-empty](link-to-a-containers-mount-is-empty.md) | A link to a command's own mount gave an empty folder | mended |
| [link-to-a-mount-in-tmp-is-empty](link-to-a-mount-in-tmp-is-empty.md) | A link to a container's own mount below `/tmp` gives an empty folder | mended |
| [link-to-the-working-folder-left-out](link-to-the-working-folder-left-out.md) | A link to a command's working folder was left out | mended |
| [linked-container-goes-stale](linked-container-goes-stale.md) | A hard link on the host made a shared container's file pass for missing | mended |
| [linked-tmp-fails-the-results](linked-tmp-fails-the-results.md) | A linked `/tmp` costs a container its results | mended |
| [links-fill-cps-memory](links-fill-cps-memory.md) | Links filled the memory of `cp` | mended |
| [list-forgets-a-moved-run](list-forgets-a-moved-run.md) | `list` forgot a run that was resumed from a moved folder | mended |
| [live-writer-stays-in-doubt](live-writer-stays-in-doubt.md) | A writer that has outlived a hangup stays in doubt | mended |
| [logs-ends-well-at-a-suspension](logs-ends-well-at-a-suspension.md) | `logs --follow` succeeded at a suspension | mended |
| [lone-survivor-says-recovering](lone-survivor-says-recovering.md) | The last of a pair said `recovering` for ever | mended |
| [long-repair-ends-exec](long-repair-ends-exec.md) | A long repair ends `exec` | mended |
| [loop-mount-cannot-be-written](loop-mount-cannot-be-written.md) | `mount -o loop` fails unless it is read-only | mended |
| [loop-mount-on-the-disk-not-synced](loop-mount-on-the-disk-not-synced.md) | A loop mount on `--disk` was not synced | mended |
| [loss-overruns-node-disk](loss-overruns-node-disk.md) | After a loss, the second parity outgrows `--node-disk` | mended |
| [lost-write-with-its-checksum](lost-write-with-its-checksum.md) | A write that was lost with its checksum came back as old bytes | **partly open** |
| [members-word-comes-too-late](members-word-comes-too-late.md) | The members' word was noted, and then not used | mended |
| [mend-spends-the-snapshot](mend-spends-the-snapshot.md) | Mending a block spent the snapshot | mended |
| [mendable-damage-halts-the-job](mendable-damage-halts-the-job.md) | Damage that could be mended halted the job | mended |
| [mended-disks-stay-bad](mended-disks-stay-bad.md) | Disks that have room again leave the guest unprotected for ever longer | mended |
| [mended-losses-eat-the-snapshots-room](mended-losses-eat-the-snapshots-room.md) | Mended losses used up a snapshot's room | mended |
| [merged-streams-tear-lines](merged-streams-tear-lines.md) | With `2>&1`, lines are torn | mended |
| [mount-below-a-share-goes-missing](mount-below-a-share-goes-missing.md) | A mount below a share went missing, and the job saw an empty folder | **partly open** |
| [mount-on-a-link-stops-cp](mount-on-a-link-stops-cp.md) | A mount where the guest has a link stops every `cp` | mended |
| [mount-on-run-hides-a-container](mount-on-run-hides-a-container.md) | A mount on `/run` makes a kept disk forget its containers | mended |
| [moved-folder-drops-unread-output](moved-folder-drops-unread-output.md) | A refused pipe deletes the output that a hangup saved | mended |
| [moved-guest-gets-no-client](moved-guest-gets-no-client.md) | A guest that has moved to other servers gets no client | mended |
| [moved-out-overwrites-old-results](moved-out-overwrites-old-results.md) | Results followed an `--out` that had been moved away | mended |
| [moved-project-is-made-anew](moved-project-is-made-anew.md) | `resume` made a moved project's old folder anew | mended |
| [moved-stdin-is-read-again](moved-stdin-is-read-again.md) | A file on stdin that had been moved was read again | mended |
| [moved-stdin-is-refused](moved-stdin-is-refused.md) | A copy of the file on stdin is refused | mended |
| [next-run-erases-detached-output](next-run-erases-detached-output.md) | The next run erased a detached job's output | mended |
| [next-run-gives-attach-its-status](next-run-gives-attach-its-status.md) | A slow `attach` took the next run's status | mended |
| [node-stays-silent-after-a-stop](node-stays-silent-after-a-stop.md) | A node stayed silent after a stop, and another went unnoticed | mended |
| [old-client-ends-the-next-run](old-client-ends-the-next-run.md) | A client ended the next run under its state folder's name | mended |
| [older-build-freezes-the-guest](older-build-freezes-the-guest.md) | A stranger's unreadable message undid an epoch | mended |
| [older-node-fails-a-suspend](older-node-fails-a-suspend.md) | One node of an older release fails a `suspend` that worked | mended |
| [older-root-disk-passes-beside-a-disk](older-root-disk-passes-beside-a-disk.md) | A root disk that was put back in use passed beside a `--disk` | mended |
| [one-bad-disk-costs-the-second-parity](one-bad-disk-costs-the-second-parity.md) | One dead disk costs a tight guest its second parity | mended |
| [one-full-folder-leaves-no-parity](one-full-folder-leaves-no-parity.md) | One full folder keeps a tight guest from making any parity | mended |
| [one-full-folder-stops-three-nodes](one-full-folder-stops-three-nodes.md) | One full or hung folder stops a guest that is left with three nodes | mended |
| [one-loss-takes-both-parities](one-loss-takes-both-parities.md) | One loss takes both parities | mended |
| [one-parity-by-default](one-parity-by-default.md) | The full size could get one parity unasked | mended |
| [other-disks-file-passes-for-stdin](other-disks-file-passes-for-stdin.md) | A file on another disk is refused as the changed stdin | **open** |
| [out-on-fuse-loses-its-times](out-on-fuse-loses-its-times.md) | `--out` on bindfs loses its times | mended |
| [out-without-modes](out-without-modes.md) | No result reached an `--out` that refuses `chmod` | mended |
| [overwritten-stdin-passes-for-grown](overwritten-stdin-passes-for-grown.md) | A file on stdin that was overwritten passed for one that had grown | mended |
| [own-lib64-breaks-x86](own-lib64-breaks-x86.md) | Libraries at `/lib64` stopped every x86-64 program | mended |
| [own-path-makes-x86-macos](own-path-makes-x86-macos.md) | With its own PATH, an x86-64 program was said to be for macOS | mended |
| [parallel-runs-swallow-the-list](parallel-runs-swallow-the-list.md) | Runs side by side swallow the list of a `while read` loop | mended |
| [parity-given-up-beside-a-loss](parity-given-up-beside-a-loss.md) | A second parity is given up between a loss and its failover | mended |
| [lone-slab-keeps-its-coefficient](lone-slab-keeps-its-coefficient.md) | A slab that came back from its second parity alone had wrong bytes | mended |
| [view-is-saved-twice-at-once](view-is-saved-twice-at-once.md) | A view that came as the guest ended made the client exit with 125 | mended |
| [parity-never-leaves-a-dead-disk](parity-never-leaves-a-dead-disk.md) | The second parity never leaves a dead disk | mended |
| [pinned-snapshot-needs-its-cores](pinned-snapshot-needs-its-cores.md) | A pinned guest cannot be resumed on fewer cores | mended |
| [prompt-attach-takes-a-cut-pipe](prompt-attach-takes-a-cut-pipe.md) | An `attach` that comes at once takes a dying pipe for ended | mended |
| [quiet-job-hides-a-dead-reader](quiet-job-hides-a-dead-reader.md) | A quiet job hid its dead reader | mended |
| [read-only-containers-share-changes](read-only-containers-share-changes.md) | Two read-only containers shared their changes | mended |
| [readers-keep-a-recalled-page](readers-keep-a-recalled-page.md) | With chunks, readers could keep a page that was recalled | mended |
| [rebuild-waits-for-a-parity-write](rebuild-waits-for-a-parity-write.md) | A rebuild waited for a write of the second parity | mended |
| [recovered-disk-fails-the-resumed-run](recovered-disk-fails-the-resumed-run.md) | A run takes its own recovered disk for a change | mended |
| [recovery-smears-a-live-disk](recovery-smears-a-live-disk.md) | A recovery from a running guest's folders gave a disk that never was | mended |
| [refused-evict-takes-effect](refused-evict-takes-effect.md) | An `evict` that was refused takes effect later | mended |
| [released-kept-disk-is-called-unclean](released-kept-disk-is-called-unclean.md) | `cp` called the kept disk of a job that ended well unclean | mended |
| [released-stdin-is-refused](released-stdin-is-refused.md) | A job that 0.1.0 suspended is refused its own stdin | mended |
| [removed-shared-file-stays](removed-shared-file-stays.md) | A file that was a share by itself outlived its removal | mended |
| [renamed-node-exits-with-the-disk](renamed-node-exits-with-the-disk.md) | A node whose folder was renamed exits when its guest ends | mended |
| [repacked-layer-gets-the-guests-files](repacked-layer-gets-the-guests-files.md) | A layer that is packed again gets the guest's files | mended |
| [repair-uses-up-the-grace](repair-uses-up-the-grace.md) | A repair used up a job's grace | mended |
| [replaced-servers-cost-the-proof](replaced-servers-cost-the-proof.md) | Replacing most servers costs the proof of the newest disk | **open** |
| [replaced-sif-runs-the-old-one](replaced-sif-runs-the-old-one.md) | A shared SIF that was replaced still runs as the old one | mended |
| [requeued-job-stays-held](requeued-job-stays-held.md) | A Slurm job that has lost a server stays held | mended |
| [restarted-fifo-passes-for-the-same](restarted-fifo-passes-for-the-same.md) | A named pipe that was started again passes for the same | mended |
| [result-holds-its-own-copy](result-holds-its-own-copy.md) | A result that holds its own copy | mended |
| [results-ignore-umask-and-group](results-ignore-umask-and-group.md) | Results ignored the umask and the folder's group | mended |
| [resume-adopts-an-older-replica](resume-adopts-an-older-replica.md) | `resume` went on with an older replica | mended |
| [resume-lacks-unprotected-output](resume-lacks-unprotected-output.md) | A suspended guest cannot be given `--unprotected-output` | **partly open** |
| [resume-takes-a-replica-from-before](resume-takes-a-replica-from-before.md) | A resume took a replica from before the snapshot | **partly open** |
| [resume-takes-an-older-root-disk](resume-takes-an-older-root-disk.md) | A resume took an older root disk beside a `--disk` | mended |
| [resume-takes-the-old-servers](resume-takes-the-old-servers.md) | A resume takes the old servers, although new ones are named | mended |
| [resume-waits-for-a-hung-disk](resume-waits-for-a-hung-disk.md) | `resume` waited for one hung disk | mended |
| [resume-without-room-ends-nodes](resume-without-room-ends-nodes.md) | `resume` ends nodes whose folders lack room for a second parity | mended |
| [resumed-guest-keeps-one-parity](resumed-guest-keeps-one-parity.md) | A resumed guest never gets its second parity back | mended |
| [resumed-run-swallows-the-list](resumed-run-swallows-the-list.md) | A resumed run swallows the list of a `while read` loop | mended |
| [returning-third-stops-the-guest](returning-third-stops-the-guest.md) | The return of a third node stops a guest that ran on two | mended |
| [rewritten-container-stays-old](rewritten-container-stays-old.md) | A rewritten archive gave the old container | mended |
| [rewritten-file-stops-cp](rewritten-file-stops-cp.md) | `cp` stops at a file that is being rewritten | mended |
| [riscv-container-called-emulated](riscv-container-called-emulated.md) | A container for RISC-V was called emulated | mended |
| [rm-misses-moved-folders](rm-misses-moved-folders.md) | `rm` could not free replicas whose folders had moved | mended |
| [rolling-upgrade-stalls-idle-guest](rolling-upgrade-stalls-idle-guest.md) | A rolling upgrade stalls an idle guest of 384 vCPUs | **open** |
| [run-swallows-unread-stdin](run-swallows-unread-stdin.md) | `run` swallowed the list of a `while read` loop | mended |
| [same-descriptor-repeats-stdin](same-descriptor-repeats-stdin.md) | With `--new-stdin`, the same open file is read again | mended |
| [same-pipe-dies-after-the-client](same-pipe-dies-after-the-client.md) | A pipe that died after its client passed for ended | mended |
| [saving-nodes-desert-a-live-guest](saving-nodes-desert-a-live-guest.md) | Nodes leave a guest that is being saved, although it could go on | mended |
| [saving-pair-takes-no-node](saving-pair-takes-no-node.md) | A pair that loses a member in a suspension takes no new node | mended |
| [script-goes-on-after-ctrl-c](script-goes-on-after-ctrl-c.md) | A script goes on after Ctrl-C has ended its `run` | mended |
| [script-on-the-path-is-not-found](script-on-the-path-is-not-found.md) | A script on the PATH is called missing | mended |
| [script-with-crlf-is-not-found](script-with-crlf-is-not-found.md) | A script with CRLF was called missing | mended |
| [scrub-stops-a-node-beside-a-loss](scrub-stops-a-node-beside-a-loss.md) | The scrub stopped a node just after another had died | mended |
| [second-eviction-stops-the-log](second-eviction-stops-the-log.md) | A second eviction among four nodes stopped the log | mended |
| [second-slurm-job-suspends-the-first](second-slurm-job-suspends-the-first.md) | A second Slurm job suspends the guest of the first | mended |
| [setsid-command-joins-its-sibling](setsid-command-joins-its-sibling.md) | A command of the job that has its own session joins another | mended |
| [share-misses-mapped-writes](share-misses-mapped-writes.md) | A shared file that was written through a mapping kept its old bytes | mended |
| [share-misses-writes-in-one-second](share-misses-writes-in-one-second.md) | A shared file that was rewritten within a second kept its old bytes | mended |
| [shared-container-goes-stale](shared-container-goes-stale.md) | A shared container went stale | mended |
| [shared-link-misses-an-input](shared-link-misses-an-input.md) | A share's link to an input dangled | mended |
| [shared-root-is-read-only](shared-root-is-read-only.md) | A shared root could not be written | mended |
| [shortened-replica-passes-for-zeros](shortened-replica-passes-for-zeros.md) | A replica that was cut to 4 KiB passed for zeros | mended |
| [shorter-result-is-not-fetched](shorter-result-is-not-fetched.md) | `cp` refused a whole result that was shorter than an old one | mended |
| [shutdown-beside-full-folders-loses-the-guest](shutdown-beside-full-folders-loses-the-guest.md) | A shutdown beside three full folders loses a tight guest | mended |
| [shutdown-cuts-piped-input](shutdown-cuts-piped-input.md) | A shutdown ended the input of the job that it saved | mended |
| [shutdown-kills-a-job-behind-tee](shutdown-kills-a-job-behind-tee.md) | A shutdown killed a job behind `tee` | mended |
| [sif-without-a-shell](sif-without-a-shell.md) | A SIF with no shell did not run | mended |
| [sigterm-after-two-losses-loses-the-guest](sigterm-after-two-losses-loses-the-guest.md) | One SIGTERM after two deaths loses the guest | mended |
| [sigterm-cuts-piped-input](sigterm-cuts-piped-input.md) | The end of a dead pipe overtook SIGTERM | mended |
| [sigterm-in-a-freeze-hangs-the-failover](sigterm-in-a-freeze-hangs-the-failover.md) | A SIGTERM in a freeze hangs the failover | mended |
| [sigterm-lost-after-a-closed-pipe](sigterm-lost-after-a-closed-pipe.md) | SIGTERM never reaches a job whose reader has gone | mended |
| [slow-discard-passes-for-a-hang](slow-discard-passes-for-a-hang.md) | A long discard passed for a hung disk | mended |
| [slow-parity-disk-costs-its-node](slow-parity-disk-costs-its-node.md) | A slow disk under the second parity costs its node | mended |
| [slurm-cannot-resume-open-stdin](slurm-cannot-resume-open-stdin.md) | The Slurm script could not resume a job whose stdin was open | mended |
| [slurm-kills-a-detached-job](slurm-kills-a-detached-job.md) | The Slurm script kills a detached job, and exits with 0 | mended |
| [slurm-kills-a-waiting-guest](slurm-kills-a-waiting-guest.md) | The Slurm script kills a guest that waits for its client | mended |
| [slurm-loses-a-moved-job](slurm-loses-a-moved-job.md) | A Slurm job is lost when its folder has been copied | mended |
| [slurm-names-the-wrong-servers](slurm-names-the-wrong-servers.md) | The Slurm script names the wrong servers for a snapshot | mended |
| [slurm-removes-a-snapshots-shares](slurm-removes-a-snapshots-shares.md) | The Slurm script removes shares of a snapshot | mended |
| [slurm-spends-a-snapshot-in-vain](slurm-spends-a-snapshot-in-vain.md) | The Slurm script spends a snapshot, and then kills its guest | mended |
| [small-joiner-blocks-every-drain](small-joiner-blocks-every-drain.md) | A smaller joiner keeps all other nodes from being drained | mended |
| [small-mistakes-of-input](small-mistakes-of-input.md) | Five small ways to a wrong input, lost output or a misleading message | mended |
| [snapshot-silences-a-resumed-pair](snapshot-silences-a-resumed-pair.md) | Its own snapshot silences a guest that is resumed on two nodes | **open** |
| [sound-images-misread](sound-images-misread.md) | Three sound images were misread | mended |
| [sparse-layer-refused](sparse-layer-refused.md) | A layer with a sparse file or a global header was called damaged | mended |
| [staggered-shutdown-loses-a-tight-guest](staggered-shutdown-loses-a-tight-guest.md) | Shutting servers down in turn loses a tight guest | mended |
| [starved-cores](starved-cores.md) | Stalls and lockup reports on cores that the host takes away | **open** |
| [steady-caller-is-cut-off](steady-caller-is-cut-off.md) | A slow caller is cut off at a job's end | mended |
| [stop-between-stamps-refuses-the-disk](stop-between-stamps-refuses-the-disk.md) | A forced stop between two stamps refuses the disk | mended |
| [stop-by-key-drops-held-output](stop-by-key-drops-held-output.md) | `stop --config` discarded output that nobody had read | mended |
| [stop-by-key-waits-for-a-survivor](stop-by-key-waits-for-a-survivor.md) | `stop --config` waits for ever for the last of a pair | mended |
| [stop-cuts-a-released-guests-power](stop-cuts-a-released-guests-power.md) | A plain `stop` cut the power of another build's job | mended |
| [stop-ends-the-next-run](stop-ends-the-next-run.md) | `stop` ended the next run in the same folder | mended |
| [stop-gives-up-an-older-snapshot](stop-gives-up-an-older-snapshot.md) | A failed `stop` gives up an earlier release's snapshot | mended |
| [stop-goes-on-to-the-next-run](stop-goes-on-to-the-next-run.md) | `stop` went on to the next run's client | mended |
| [stop-misses-a-renamed-client](stop-misses-a-renamed-client.md) | `stop` never reaches a client whose folder was renamed | **open** |
| [stop-misses-moved-folders](stop-misses-moved-folders.md) | Only `resume` finds folders that have moved | mended |
| [stop-needs-a-route-beside-its-client](stop-needs-a-route-beside-its-client.md) | `stop` needed a route to the nodes, although the guest had a client | mended |
| [stop-refuses-a-survivors-disk](stop-refuses-a-survivors-disk.md) | `stop` cannot write the disk of a pair's survivor back | **open** |
| [stopped-snapshot-keeps-its-room](stopped-snapshot-keeps-its-room.md) | A snapshot that `stop` has given up keeps its room | **open** |
| [stranger-calls-a-forwarded-port](stranger-calls-a-forwarded-port.md) | Any local user could call a forwarded port | **partly open** |
| [stranger-locks-out](stranger-locks-out.md) | Another user's lock on `--out` hangs a run | mended |
| [strangers-generation](strangers-generation.md) | Another user's generation was believed | mended |
| [strangers-link-in-an-input](strangers-link-in-an-input.md) | Another user's link gave the guest the user's private files | mended |
| [strangers-record-blocks-recovery](strangers-record-blocks-recovery.md) | Another user's `run.json` hung a recovery | mended |
| [strangers-record-hangs-list](strangers-record-hangs-list.md) | Another user's pipe hung `list` | mended |
| [summary-lacks-a-silent-node](summary-lacks-a-silent-node.md) | `--summary` left out a silent member unnoticed | mended |
| [survivor-refuses-recover-disk](survivor-refuses-recover-disk.md) | `recover-disk` refuses the last copy once the other of a pair is evicted | mended |
| [suspend-crawls-after-a-spill](suspend-crawls-after-a-spill.md) | `suspend` crawls once a guest has spilled | mended |
| [suspend-during-resume-does-nothing](suspend-during-resume-does-nothing.md) | `suspend` during a `resume` exited with 0 while the guest ran | mended |
| [suspend-halts-a-renamed-run](suspend-halts-a-renamed-run.md) | A failed suspension halts a run whose folder was renamed | mended |
| [suspended-guest-called-frozen](suspended-guest-called-frozen.md) | A suspended guest is called frozen while a lost server is silent | mended |
| [swapped-folder-mixes-versions](swapped-folder-mixes-versions.md) | A shared folder that was swapped gave files of two versions | mended |
| [swapped-link-mixes-versions](swapped-link-mixes-versions.md) | A swapped folder with another link passed for a copy | mended |
| [swapped-parent-mixes-versions](swapped-parent-mixes-versions.md) | A folder below a swapped one passed for the same | mended |
| [taken-port-blocks-attach](taken-port-blocks-attach.md) | A forwarded port that is taken blocks `attach` | mended |
| [terminal-cuts-a-piped-line](terminal-cuts-a-piped-line.md) | `exec --tty` cut a long piped line | mended |
| [terminal-misses-the-end-of-a-pipe](terminal-misses-the-end-of-a-pipe.md) | `exec --tty` never ended behind an unfinished line | mended |
| [testing-a-changed-file-stops-client](testing-a-changed-file-stops-client.md) | Testing a shared file that changes stops the client | mended |
| [thaw-smears-a-recovered-disk](thaw-smears-a-recovered-disk.md) | A guest that thawed during a recovery gave a disk that never was | mended |
| [ticks-queue-behind-slow-slices](ticks-queue-behind-slow-slices.md) | Threads that miss the host's cache all but hang a crowded kernel | **open** |
| [told-survivor-deserts-its-pair](told-survivor-deserts-its-pair.md) | The last of a pair left, although it held all of the guest | mended |
| [touched-container-loses-its-files](touched-container-loses-its-files.md) | A `chmod` of its archive makes a container lose its files | mended |
| [two-losses-freeze-a-tight-guest](two-losses-freeze-a-tight-guest.md) | Two losses freeze a tight guest that was said to survive them | mended |
| [two-scrubs-stop-together](two-scrubs-stop-together.md) | Two scrubs stopped their nodes at once | **open** |
| [two-stale-folders-pass-for-proof](two-stale-folders-pass-for-proof.md) | Two stale folders of four passed for proof | mended |
| [two-stops-at-once](two-stops-at-once.md) | One of two stops at once failed | mended |
| [typing-stops-a-background-run](typing-stops-a-background-run.md) | Typing stopped a run in the background | mended |
| [uncounted-exec-swallows-the-list](uncounted-exec-swallows-the-list.md) | `exec` swallowed a list in silence where the guest does not count its input | mended |
| [unlimited-stack-fails-a-fork](unlimited-stack-fails-a-fork.md) | An unlimited stack keeps an x86-64 program from forking | mended |
| [unlimited-stack-is-small](unlimited-stack-is-small.md) | An unlimited stack is small for x86-64 programs | mended |
| [unmounted-proc-ends-emulation](unmounted-proc-ends-emulation.md) | Unmounting a copy of `/proc` ended all emulation | mended |
| [unmounted-share-looks-empty](unmounted-share-looks-empty.md) | A share that was not mounted again looked empty | mended |
| [unpadded-layer-refused](unpadded-layer-refused.md) | A layer with no padding was refused | mended |
| [unread-errors-land-in-stdout](unread-errors-land-in-stdout.md) | Unread stderr comes back as stdout | mended |
| [unread-output-deafens-attach](unread-output-deafens-attach.md) | Saved output makes `attach` deaf to signals | mended |
| [unreadable-parity-hangs-a-drain](unreadable-parity-hangs-a-drain.md) | A disk that fails reads hangs a drain | mended |
| [unreadable-parity-hangs-a-shutdown](unreadable-parity-hangs-a-shutdown.md) | A disk that fails reads hangs a shutdown | mended |
| [unreadable-parity-is-made-for-ever](unreadable-parity-is-made-for-ever.md) | A disk that fails reads gets the second parity for ever | mended |
| [unsearchable-folder-stops-client](unsearchable-folder-stops-client.md) | A folder that could not be searched stopped the client | mended |
| [updated-layout-runs-the-old-image](updated-layout-runs-the-old-image.md) | An OCI layout that was updated still runs its old image | mended |
| [upgrade-breaks-a-shared-link](upgrade-breaks-a-shared-link.md) | An upgrade breaks a share's link to an input | mended |
| [upgrade-hides-a-files-growth](upgrade-hides-a-files-growth.md) | A shared file that was open during an upgrade never grows | mended |
| [upgrade-takes-an-empty-share](upgrade-takes-an-empty-share.md) | After an upgrade, an empty folder passes for the share | mended |
| [used-container-keeps-a-socket](used-container-keeps-a-socket.md) | A container on a `--disk` kept a socket at `etc/hosts` | mended |
| [vcpu-on-two-nodes-after-a-repair](vcpu-on-two-nodes-after-a-repair.md) | Two nodes ran one vCPU after a repair | mended |
| [views-without-end](views-without-end.md) | A refused claim is planned again for ever | mended |
| [visit-covers-the-jobs-file](visit-covers-the-jobs-file.md) | A joined command covers a file of the job with a hidden share | mended |
| [visit-fails-the-jobs-move](visit-fails-the-jobs-move.md) | A visit makes the job fail to move a mount | **open** |
| [visit-sees-half-the-inputs](visit-sees-half-the-inputs.md) | `exec` and `cp` saw a part of the inputs | mended |
| [waits-never-come-down](waits-never-come-down.md) | Two waits for a bad disk grew, and never came down | mended |
| [wrappers-change-the-jobs-variables](wrappers-change-the-jobs-variables.md) | Wrappers overwrote a job's variables | mended |
| [write-passes-a-closed-gate](write-passes-a-closed-gate.md) | A disk write passes a closed gate | mended |
| [written-file-stops-a-large-cluster](written-file-stops-a-large-cluster.md) | A file that is written beside the nodes' folders stops a large cluster | mended |

## With their tests among those of the crates

| | | |
|---|---|---|
| [absent-folders-end-a-snapshot](absent-folders-end-a-snapshot.md) | `attach` threw a suspended guest away while two of its folders were absent | mended |
| [client-missed-after-a-view](client-missed-after-a-view.md) | `status` said that a job had no client while one was attached | mended |
| [cluster-file-open-to-others](cluster-file-open-to-others.md) | Other users could read a new cluster file, or with a careless umask change it | mended |
| [copied-folder-ends-local-run](copied-folder-ends-local-run.md) | `stop` in a copy of a local run's folder wrote an old disk back, and exited 0 | mended |
| [copy-beside-a-moved-folder](copy-beside-a-moved-folder.md) | `stop` in a copy wrote an old disk back, if the nodes were paused and their folder had moved | mended |
| [copy-beside-a-resumed-guest](copy-beside-a-resumed-guest.md) | `stop` in a copy wrote an old disk back, if the original had been resumed since | mended |
| [copy-beside-a-suspended-guest](copy-beside-a-suspended-guest.md) | `stop` in the older of two local state folders writes an old disk back | mended |
| [forced-stop-reaches-one](forced-stop-reaches-one.md) | `attach` writes an old disk back, after a forced stop that reached one member of three | mended |
| [stale-folder-alone](stale-folder-alone.md) | `recover-disk --from` gave a lost node's old disk, and exited 0 | mended |
| [crc-passes-an-old-block](crc-passes-an-old-block.md) | A block whose write a disk had lost could pass its checksum | mended |
| [early-data-panics-client](early-data-panics-client.md) | A guest could make the client panic through a forwarded port | mended |
| [emptied-out-passes-for-whole](emptied-out-passes-for-whole.md) | A run exited 0 with only the later part of its results | mended |
| [exec-output-not-synced](exec-output-not-synced.md) | `exec` exited 0 although its output had not reached its file | mended |
| [fault-passes-for-absence](fault-passes-for-absence.md) | A fault of the client's file server passed for an absence, or for a success | mended |
| [fed-writer-killed](fed-writer-killed.md) | A writer that waited for another session was killed, and the run exited 0 | mended |
| [fin-drops-last-byte](fin-drops-last-byte.md) | A forwarded stream could end cleanly without its last byte | mended |
| [frames-fill-client](frames-fill-client.md) | A guest could make the client hold 750 MB of frames | mended |
| [full-size-probe](full-size-probe.md) | The full-size benchmark reported pauses that the guest did not have | mended |
| [good-disk-blamed-for-a-fill](good-disk-blamed-for-a-fill.md) | A good disk was called failing, because the replica that it was being given had lost its source | mended |
| [hung-up-stop-succeeds](hung-up-stop-succeeds.md) | `stop` exited 0 while its guest ran on | mended |
| [kept-disk-mishandles-links](kept-disk-mishandles-links.md) | `cp` from a kept disk did not treat links as `run` does | mended |
| [kernel-threads-lose-ticks](kernel-threads-lose-ticks.md) | A kernel that switches its own threads at each tick had a tick only every five seconds | **partly open** |
| [last-words-renew-the-grace](last-words-renew-the-grace.md) | A guest stays frozen for over five seconds after the mending, if a node has died during the freeze | mended |
| [late-client-speaks-in-log](late-client-speaks-in-log.md) | `attach` could add an error to the log of a detached job that had ended well | mended |
| [link-moves-users-link](link-moves-users-link.md) | A result made a link of the user's lead out of `--out` | mended |
| [list-hides-unreadable-run](list-hides-unreadable-run.md) | `list` left out a run that it could not read | mended |
| [lockups-at-full-size](lockups-at-full-size.md) | With 384 vCPUs, Linux still reported hundreds of lockups while it booted | mended |
| [lost-hidden-by-its-client](lost-hidden-by-its-client.md) | The metrics of a cluster showed a lost guest as one that had ended | mended |
| [majority-speaks-for-a-shrunk-guest](majority-speaks-for-a-shrunk-guest.md) | `stop` could end a run whose guest had shrunk to two nodes that it could not reach | mended |
| [moved-folder-keeps-its-disk](moved-folder-keeps-its-disk.md) | The `--disk` of a local run could not be saved once its state folder had been moved | mended |
| [old-folder-discards-writes](old-folder-discards-writes.md) | With a state folder from before the start, `recover-disk` ended a live guest and discarded its writes | mended |
| [older-replica-called-damaged](older-replica-called-damaged.md) | After an upgrade, `recover-disk` called every block of a sound disk damaged | mended |
| [older-snapshot-called-lost](older-snapshot-called-lost.md) | After an upgrade, a suspended guest was called lost, and `recover-disk` ended it | mended |
| [one-frozen-member-ends-a-live-run](one-frozen-member-ends-a-live-run.md) | `stop` ended a run on the word of one member that was cut off | mended |
| [other-file-passes-for-result](other-file-passes-for-result.md) | A run exited 0 with another file, or a mixture, in the place of a result | mended |
| [overtaken-resume-kills-the-guest](overtaken-resume-kills-the-guest.md) | A `resume` from a copy of the state folder killed the guest that another had just resumed | mended |
| [page-walk-fuzzer](page-walk-fuzzer.md) | The fuzzer of page walks stopped at once | mended |
| [planted-line-undo-escapes](planted-line-undo-escapes.md) | The planted bug `skipped-line-undo` was caught only now and then | mended |
| [quiet-guest-speaks](quiet-guest-speaks.md) | A test of snapshots failed now and then, on a right system | mended |
| [recovery-test-compares-unlike-copies](recovery-test-compares-unlike-copies.md) | A test of `recover-disk` failed now and then, on a right system | mended |
| [refusals-raise-lost](refusals-raise-lost.md) | `top` and `metrics` called a guest lost when every call was refused | mended |
| [removed-folder-stops-client](removed-folder-stops-client.md) | Testing a name in a shared folder that had been removed stopped the client | mended |
| [rm-leaves-replicas](rm-leaves-replicas.md) | `rm` exited 0 and forgot a run whose replicas it had not freed | mended |
| [rollback-mixes-versions](rollback-mixes-versions.md) | A job could read two versions of a single shared file through one descriptor | mended |
| [run-outlives-its-key](run-outlives-its-key.md) | No command could end a run whose cluster's key was gone | mended |
| [run-removes-users-folder](run-removes-users-folder.md) | A second run removed a folder of the user's from the state folder | mended |
| [drain-after-a-resume-in-chunks](drain-after-a-resume-in-chunks.md) | In chunks, one wait can span a resume and a drain | **open** |
| [parity-returns-to-a-hung-disk](parity-returns-to-a-hung-disk.md) | A second parity is put back on the disk that hangs | mended |
| [second-drain-lacks-room](second-drain-lacks-room.md) | On small folders, a rolling upgrade stops at its second drain | **open** |
| [shared-cores-taken-for-a-slow-link](shared-cores-taken-for-a-slow-link.md) | `thrashing-lines` reaches no scout when two runs share four cores | **open** |
| [sizeless-input-is-empty](sizeless-input-is-empty.md) | An `--in` file with no true size arrived empty | mended |
| [slow-reader-test-hangs](slow-reader-test-hangs.md) | The gateway's test of slow readers hung now and then | mended |
| [stale-copy-vouched-for](stale-copy-vouched-for.md) | `--stale` said that a stale copy had every confirmed write | mended |
| [stdin-lost-without-reservations](stdin-lost-without-reservations.md) | A piece of stdin that comes from a terminal or a device can be lost | mended |
| [summary-replaces-output](summary-replaces-output.md) | `--summary` was written over the job's output, an input or `--disk` | mended |
| [suspended-guest-called-ended](suspended-guest-called-ended.md) | `exec` and `cp` said "the guest has already ended" of a guest that was only suspended | mended |
| [unread-mark-passes-for-none](unread-mark-passes-for-none.md) | `recover-disk --from` gave a stale disk when it could not read what showed that | mended |
| [unread-shares-pass-for-none](unread-shares-pass-for-none.md) | Errors in reading the shares of a snapshot threw a suspended guest away | mended |
| [views-for-a-failing-disk](views-for-a-failing-disk.md) | A disk that only seemed mended cost thirty views in a row | mended |
| [wiped-replicas-keep-the-folder](wiped-replicas-keep-the-folder.md) | A run whose replicas were all gone could not be removed | mended |
| [writers-child-is-fed](writers-child-is-fed.md) | A writer that waited for its child was killed, and the run exited 0 | mended |

## Earlier hangs, stalls and deaths that the fault tests found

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
