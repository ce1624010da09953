# A file on stdin that was overwritten passed for one that had grown

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** The refusal of a longer file advised a `tail -c`, which joined the old file's start to the new one's end. A changed file that was no longer was read from its start again under `--new-stdin`. Both gave status 0.

**Cause.** `refuse_repeat` went by the inode and the size alone.

**Fix.** The same file is refused whenever it does not go on, unless it stands at the job's next byte. It is called grown only if the recorded digest proves its start. A block device of the same name is refused likewise.

**Cost.** The rest of such a file must come by a pipe or in another file. So must a new file that has been given the old one's inode. A refusal may read the file once.

**Test.** `tests/defects/results/overwritten-stdin-passes-for-grown`. No test has a block device.
