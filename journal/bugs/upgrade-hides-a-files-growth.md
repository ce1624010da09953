# A shared file that was open during an upgrade never grows

**Found by** a separate review of upgrades.

**How it showed.** f15e914 suspends a job that has a shared file open. This build resumes it, and the file then grows. The job takes the old end for the true one, and exits with 0. `CHANGELOG.md` says that it stops with 125.

**Cause.** `size_in_place` needs the identity from a `Checked` entry. That is only written when a file is opened, and the old ledger has none.

**Fix.** With no identity on record, a longer file at that path counts as the same file. Noting the identity later would not do, since the file may grow while the guest is suspended.

**Cost.** A job that has such a file open also stops with 125 if a longer one replaces it, even if the guest has all the old bytes cached.

**Test.** `tests/defects/released/upgrade-hides-a-files-growth`, and `file_with_no_identity_on_record_shows_its_growth`.
