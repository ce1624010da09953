# A shared file that was open during an upgrade never grows

**Found by** a separate review of upgrades.

**How it shows.** f15e914 suspends a job that has a shared file open. This build resumes it, and the file then grows. The job takes the old end for the true one, and exits with 0. `CHANGELOG.md` says that it stops with 125.

**Cause.** `size_in_place` needs the identity from a `Checked` entry. That is only written when a file is opened, and the old ledger has none.

**Still open.** The identity could be noted whenever a file is found to be its node's version.

**Test.** `tests/defects/released/upgrade-hides-a-files-growth`, which is expected to fail.
