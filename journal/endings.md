# Keeping a job's results however it ends

## The problem

Results left the guest only after the command's own exit. A separate review, made without sight of the code, sent SIGTERM to a job that had
written and synced a file. The job never saw the signal, the nodes were killed, and the replicas of the root disk were freed with the file on them. A time limit, a kernel
panic and a missing `--out` all did the same. The review also had a job overwrite files outside `--out`, with nothing but `ln -s`.

## The signal

It travels as a record on the job stream, so it arrives once however often the guest is rolled back or the client is replaced. The end of standard input
travels there too, and the guest may have either already, so the client saves which of the two came first.

The runner's one input thread could not take it: that thread blocks when a command does not read its input. The records now have a thread of their own.

The grace period is counted in the guest. Counted by the client, it would run on during a failover, and would be lost with the client. It covers the command's whole process
group, because most commands are shells, and a shell dies at once while the assembler under it is still saving its work.

The client sets no limit on the sync and the copy that follow, since either may take an hour. It cuts the power only on a second signal, before the command has started,
or when the guest has not run for 15 seconds. `timeout` delivers its signal twice, to the process and to its group, so signals within 100 ms count as one.

## The root disk

| Option | Why, or why not |
|---|---|
| Send results as they are written | Assemblers rewrite and delete their files, and every scratch file would cross the network. |
| Boot a second guest on the old disk, and send from there | It uses Linux's own ext4, but needs nodes with room for a guest just when a guest has failed. |
| **Keep the replicas, and read ext4 on the host** | The library was already used for symbols. Its files become the runner's own records, and meet the same checks. |

The replicas are kept by default. A flag is set when the job starts, and cleared only when the client has every result, so an ending that nobody
foresaw keeps them too. The files are not fetched unasked: the disk has no journal, and a file that the guest had not synced may be short under its final name.

For the same reason a result is written under a hidden name, and renamed once it is whole and synced.

## Links

The client never followed a link while it wrote results. But it later wrote `--disk`, `--summary` and its own state by their paths, which could lie inside `--out`.

Refusing such a command line would forbid `--out .`, which is natural. Opening those three files with care would leave the next run, and every other program, to follow the link. So there
are two rules. A link is made only if it leads to another result: one that leads elsewhere means nothing on the host anyway. And a result that would take a
reserved path, or replace a link on the way to one, is saved under another name. The first rule alone is not enough, since a plain file in place of `run.json` can name any `--disk`.

## A job that waits for its client

A stream is full for a moment whenever a job prints fast, so fullness says nothing. The node with the devices looks four times a second, and reports how long
a stream has been full with its oldest byte unchanged.
