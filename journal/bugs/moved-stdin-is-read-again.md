# A file on stdin that has moved and then changed is read again

**Found by** a separate review of the changes to the client.

**How it showed.** The file was moved to another inode, a client went on with it, and it was appended to. The next asked for `--new-stdin`, and with that the job counted 2,358,477 lines for 1,500,000, with status 0.

**Cause.** From reading: `Stdin::claim` keeps the first file's record when it goes on with a moved one, and [`refuse_repeat`](overwritten-stdin-passes-for-grown.md) goes by that inode.

**Fix.** None yet.

**Test.** `tests/defects/results/moved-stdin-is-read-again`.
