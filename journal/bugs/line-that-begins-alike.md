# `attach` left out the start of a line, or repeated a write, and exited 0

**How it showed.** A client was killed just before it wrote `result 1`, and a script added `retry` to the log. After `attach` the log had `retry` and `sult 1`. And if a client was killed inside a write to a file that it
appended to, and the rest went elsewhere, that write came again.

**Cause.** Whatever matched the stream in a place of [the ledger](killed-client-beside-a-writer.md) counted as written. With another target, nothing was read back at all.

**Fix.** The state folder has a copy of the write that is under way. The next client compares that with the file, before anything else. A kill stops a write only at the end of a page, so a shorter match is another writer's.
In 100 kills, each at a write, the output was then exact with `>` and `>>`, with a word added after each kill, and with a new file each time. Before, three of those trials lost or repeated bytes.

**Test.** `tests/defects/job/line-that-begins-alike`.

**Cost.** Output to a file is copied once more, with no sync, and one write of it lies in the state folder while the client runs. 400 MiB took 3.1 to 4.5 s, against 2.9 to 4.2 s before, in six runs each.
[After a loss of power there is no copy](line-alike-after-a-power-cut.md).
