# A job saw part of a shared folder, and exited 0

**How it showed.** A folder was away for three seconds while a job listed it. The job took the error for the end of the listing.

**Cause.** Only a failed read of a file was held back and reported. Every other request passed its error to the job.

**Fix.** The rule is turned round: every error is held and reported, but for the true answers that a name is absent from a folder which is there, or that the user has no right to it. A folder is now
really opened by `opendir`, so that a lack of rights shows there, as it does on the host. Its handle is its inode, so a listing does not go on in another folder of the same name.

A stale node is special, since Linux then walks the path again, and that is how a change on the host shows. So a thread is told once. If it comes back to the same path, as from its working folder, the error is held.
What has been opened keeps its attributes, so `fstat` does not fail.

**Test.** `tests/defects/job/share-listing-cut-short`; `listing_does_not_go_on_…` and `absent_name_is_an_answer_…` in `crates/tools/hostfs/tests/requests.rs`; `file_that_changes_between_openings_…` among the acceptance tests.

**Cost.** More faults stop the client with 125 until they are mended. Two cases stop it where the host would have gone on: a folder that is [moved](moved-folder-stops-client.md) while the guest has it cached may be asked for twice in one walk,
and a folder that is being listed when the client moves to a *copy* of the share has another inode. One more `open` on the host for each listing, not measured.
