# A file on stderr kept zeros in the place of a notice

**How it showed.** It was found by reading. If power is lost inside the write of one of the client's own notices, the file can have its new size
without the bytes. `attach` left those zeros, and exited 0. The job's bytes were whole.

**Cause.** A notice is synced by its own write, but [no ledger](stdout-after-power-loss.md) names its place, so the zeros could be another writer's.

**Fix.** While a notice is being written, an extended attribute of the file has its position, its mount and its text (`client/src/outlet/notice.rs`). The file
system's journal has that before it has the size. The next client writes the notice again, if [the mount is a new one](notice-over-true-zeros.md) and the place holds only its bytes and zeros. A record in
the state folder would let a hung folder hold up the very messages that report it. The attribute does not outlast the write, since a file that
is emptied keeps its attributes, and may later have true zeros in that place.

[File systems without such attributes](zeros-without-attributes.md) have a mend of their own.

**Test.** `tests/defects/job/zeros-in-a-notice`. It kills the client as that enters the write, gives the file its size by hand, and mounts it anew.
A separate review also cut the power of an ext4 at that point, once: the zeros were there, and `attach` replaced them.

**Cost.** A few more system calls for each notice that goes to a file.
