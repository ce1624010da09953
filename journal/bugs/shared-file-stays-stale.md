# A single shared file could not be opened once it had been touched

**How it showed.** `--share reads.fq`, then `touch reads.fq` on the host: each later `open` gave "Stale file handle", unreported.

**Cause.** The guest mounts the file's node, so it cannot look the name up again, and a node stood for one version.

**Fix.** The node of such a file moves on to the new version when nobody has it open, which [the ledger](shared-file-mixes-versions.md) knows. From then on, each opening drops the guest's cache of it. A handle carries the node's generation,
so one that a rollback brings back cannot read the new version. If the old version is still open, the opening is held and reported.

A link in place of the mount would have been simpler, but `tar`, `cp -a` and `stat` would then have given other answers than on the host.

**Test.** `tests/defects/job/shared-file-stays-stale`; `share_by_itself_moves_on_…` in `crates/tools/hostfs/tests/requests.rs`; `single_file_shows_each_new_version_…` among the acceptance tests.

**Cost.** The guest does not cache such a file's attributes, so each `stat`, and each read at its end, asks the client. Not measured. After a crash of the client's machine, a change to the file stops the client with 125.
