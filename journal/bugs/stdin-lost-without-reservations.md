# A piece of stdin that comes from a terminal or a device can be lost

**Ended** by the rule that output and input are [exact, or refused](../append-only.md). The rest describes the design before that.

**How it showed.** It is what is left of [the state folder that filled](full-state-folder-drops-stdin.md), on a file system that cannot reserve room. The client takes one read of up to 64 KiB, cannot save it, and exits with 125.
After `attach`, the job's input has a gap. A client that is killed between that read and its write leaves the same gap, on any file system.

**Cause.** Such a source gives its bytes only by a plain read, so for a moment they are only in the client's memory. The same holds for a socket of datagrams.
A stream socket is peeked at, and gives up a piece once that is written. So by the code, a kill between those two steps has the next client take the piece again, if it is given the same socket.

**What was tried.** Reserving the room first, which mends the full disk wherever `fallocate` works. Elsewhere the room could be taken by writing zeros, but the spool's length says how much input has come, so a kill would then turn those zeros into input.
That was not built. Nothing mends the kill: the client can neither peek at such a source, nor have the kernel move its bytes in one step.

**Test.** `tests/defects/job/stdin-lost-without-reservations`.

**Cost.** None.
