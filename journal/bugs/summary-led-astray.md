# A job had `--summary` written over a file outside `--out`

**How it showed.** A result folder had the name of the draft of `reports`. It was renamed over that empty folder, and brought a link in the place of
`reports/summary.json`. The link led through one of the user's own to a file outside.

**Cause.** The guest could use the names of drafts, and a folder passed for a draft. A link was judged only by its words. The summary was written by
its path, following whatever links that had by then.

**Fix.** A result whose name begins with `.spanvm-` is diverted, and a draft is never a folder. A link is also resolved on the host, and is left out
if it leads outside or to a reserved path, or would make an earlier link do so. `--summary`, `--out`, `--disk` and each `--share` are resolved once,
before the guest runs. A descriptor cannot outlive its client, so the run keeps the resolved path, and each client opens it one name at a time and
refuses any link.

**Test.** `tests/defects/security/summary-led-astray`; `no_result_passes_for_a_draft` and the tests of links in
`crates/tools/job/tests/users_files.rs`; `summary_is_not_written_through_a_link_that_came_during_the_run` among the acceptance tests.

**Cost.** A link to a folder has that folder searched once. If it holds a link that leads out, or a reserved path, all of `--out` is searched for each
such link (not measured). A folder that is moved during a run cannot be replaced by a link to its new place; a bind mount will do. The saved request
has a new field.
