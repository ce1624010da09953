# A piece of stdin was lost when the state folder filled

**How it showed.** The client exited 125, and after `attach` the job exited 0 with an input that had a gap.

**Cause.** When `splice` failed for lack of room, the client fell back on a plain read, and then could not write what it had
taken.

**Fix.** [The one reader of stdin](stdin-error-passes-for-its-end.md) falls back only if the kernel cannot move such bytes at
all. It peeks at a socket, and takes only what it has written. Before it reads a terminal or a device, it reserves the room. On a
file system that cannot reserve, such a source can [still lose one read](stdin-lost-without-reservations.md).

**Test.** `tests/defects/job/full-state-folder-drops-stdin`, and `source_keeps_what_the_spool_cannot_take` in
`job/tests/siphon.rs`.

**Cost.** One or two more system calls for each 64 KiB of input. It was not measured.
