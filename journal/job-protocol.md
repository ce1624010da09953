# The job protocol

> **Later.** The two gaps under "What is left" were closed for pipes and files: see [killed-client.md](killed-client.md). Files can now also be [read where they lie](shared-input.md).

**The problem.** `spanvm run -- COMMAND` must act like a local command, over byte pipes that can be rolled back, to a client that can be
killed at any moment, from a guest that may be hostile. The same code has to drive QEMU, or the benchmark would time two different things.
The options below were weighed by reasoning, and only the chosen one was built.

**Files: 9P, tar, or records.** With 9P the guest would hold host file handles, which are state that a rollback cannot undo. A tar stream
has parser state in the middle of each file, which a new client would need. We send records, and each one from the guest names its file and
offset and may be repeated. A new client needs one number per stream: where the last whole record ended. The cost is a name and a path walk
for each 16 KiB, and that up to 21 KiB of output must be able to stay unacknowledged.

**Input** is a function of the offset. The job's folder holds the records, and each file's size and time, not its contents. A file that changes
on the way is an error. Standard input cannot be read twice, so it goes through a file, at most 4 MiB ahead of the last acknowledgment.

**Ends.** A port has no end of file. Framing stdin and stdout would make their offsets depend on how reads happened to fall, so they stay raw,
and a record on the job stream says at which offset each ends.

**Two handshakes** come from how Linux's virtio console works. It drops data for a port that is not open, so the host sends nothing before
`Ready`. A write returns before the device has taken the data, so the runner powers off only when the host has answered `Exit`.

**The root disk is not synced before the exit status.** It ends with the guest, and it holds the job's inputs and scratch files, so a sync
would make the user wait for writes that nobody will read. Every other disk is synced first. The root is synced before the power goes off.

**A hostile guest.** Comparing canonical paths can race with the links that the guest has us make. So names are walked with `openat` and
`O_NOFOLLOW`, a file is unlinked and made anew rather than truncated, and one with a second hard link is refused. That lets us keep symbolic
links, which assemblers do leave in their output.

**What is left.** This crate writes standard output and then saves the offset, so a kill between the two repeats one piece. Likewise a kill
between reading standard input and saving it loses that one read.
