# A hangup lost the unread bytes in a pipe on stdout

**Found by** a separate review of pipes, signals and containers, as a lead.

**How it showed.** A hangup ended a client and its slow reader. `attach` exited with 0, and the log had 187,504 of 200,000 lines.

**Cause.** Bytes count as delivered once they are in the pipe, and the guest then forgets them. They go with the pipe.

**Fix.** A client that leaves its job waits up to 2 s for a pipe to be emptied. If the reader dies instead, it records how many bytes are left, and where they end (`outlet/unread.rs`).
Every later client says so and passes on the rest, and a status of 0 becomes 125. A single refusal would have let the next try end with 0.
A detached job keeps its logs, which are whole.

**What failed.** 21777fc6 read those bytes back for the next client. A pipe may hold another stream's or another job's bytes, and the saved ones had no offsets.
That gave five bugs, such as [a repeat](full-disk-repeats-unread-output.md) and [another job's lines](hangup-gives-one-job-anothers-output.md). The commit "Record a dead reader's unread bytes as lost, and take none back" removed it.
Holding back the acknowledgment would need a count of our own bytes in the pipe, which others may write to.

**Cost.** Those bytes are lost, but for a detached job. In a shared pipe they may be another writer's, and the status is 125 all the same. A client behind a reader that takes nothing leaves 2 s later.

**Test.** `tests/defects/results/hangup-loses-unread-output` asks for the 125. `hangup-leaves-a-gap` beside it asks for exact output, as P30 does, and is an expected failure.

**A client that is killed, or a reader that dies later.** Neither left a record, so `attach` gave 0. The next client cannot tell those from a reader that took everything, and to give 125 after every kill would fail the common case, which is exact.
Only a holder of the pipe can see the difference. So a client starts a small process beside each pipe that it writes to (`outlet/sentinel.rs`), in a process group of its own. Once the client has gone, that waits until the pipe is
empty or its reader dead, and records any loss. `tests/defects/results/reader-dies-after-its-client` has both endings.

**Left.** What a reader had read and not written dies with it. There is no record if SIGKILL ends the sentinel too, as when a whole control group is killed, or if the state folder has been moved by then.
