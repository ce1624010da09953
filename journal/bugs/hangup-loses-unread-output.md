# A hangup lost the unread bytes in a pipe on stdout

**Found by** a separate review of pipes, signals and containers, as a lead.

**How it showed.** A hangup ended a client and its slow reader. `attach` exited with 0, and the log had 187,504 of 200,000 lines.

**Cause.** Bytes count as delivered once they are in the pipe, and the guest then forgets them. They go with the pipe.

**Fix.** A client that leaves its job waits up to 2 s for a pipe to be emptied. If the reader dies instead, it reads the rest back into the state folder, and the next client passes that on first (`outlet/unread.rs`). The stream is in doubt during both steps.
Holding back the acknowledgment would need a count of our own bytes in the pipe, which others may write to.

**Cost.** A client behind a reader that takes nothing leaves 2 s later.

**Test.** `tests/defects/results/hangup-loses-unread-output`.

**Left.** What a reader had read and not written dies with it. So do the pipe's bytes if the client is killed too, or if the reader dies over 2 s later.
