# Output and input are exact, or `attach` refuses

At `a5f9634` a client repaired a user's file after a kill or a loss of power. It reserved places, wrote over them, and told old blocks from other writers' lines by mount numbers, file system types
and ext4's count of warnings. Seven known issues were left, and three of them gave wrong bytes with status 0. Stdin had no rule at all, so `attach </dev/null` cut a job's input, and `resume <file` repeated it.

## Output

A file is now only appended to. Each write is recorded with its bytes, made, and synced before the next, so only one is ever in doubt, and `outlet/rule.rs` judges it from the file's tail alone.
spanvm's own messages go the same way, since zeros in one of them spoil a log as much as any others.

| Option | Why not |
|---|---|
| Sync once a second, and record many writes | Every loss of power then leaves a second of output in doubt, and on ext4 often zeros, which may no longer be repaired. |
| Record hashes in place of the bytes | They cannot show that a tail is the start of the write. |
| Compare the tail with what the guest sends again | The refusal then comes after the other stream has appended to the same file, so cutting the file would lose that. It is used only where there is no record: for a folder from a backup, or of format version 1. |
| Accept whole pages of a write, followed by a short line of something else | This was built first. `old-blocks-inside-a-sendfile` showed that old blocks look the same. |
| Ask the kernel whether only the client died | That is the cleverness that this replaces. Without it, a kill just before a write is refused if another writer then fills the page, or the write's length. |

## Input

The source is recorded once, before it is read: a file's inode, size, time and position, or a pipe's inode and boot. Nothing is hashed or synced while it is read. The next client of a file reads the
last 4 MiB again, since a loss of power may have damaged the spool. A terminal, a socket or a device can lose a read with its client, so it needs `--new-stdin`, unless nothing was ever typed.

## Cost

Seconds for a run that moves 150 MiB, on three nodes and four cores of a busy host: the median and range of eight alternate runs. The newer build has other changes too.

| | `a5f9634` | Now |
|---|---|---|
| Stdin from a file | 3.30 (2.86 to 3.89) | 3.65 (2.78 to 4.75) |
| Stdout to a file | 4.34 (3.86 to 5.67) | 4.63 (3.55 to 5.98) |

The loop that reads stdin is unchanged, so its difference is not explained, and lies within the spread. Output is now written twice, once to the record.

## What is left

A [copy of a state folder](bugs/restored-folder-repeats-output.md) shows that it is one, and [witnesses](witnesses.md) show a rollback of its file system. A pipe has no tail to ask, so after a loss of power it is refused.
