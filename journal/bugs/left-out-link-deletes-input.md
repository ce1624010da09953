# A run exited 0, and had deleted its own input

**How it showed.** With `--in reads.fq --out .`, a job left a link `reads.fq` to its input. The client said that it had left the link out, and the
host's `reads.fq` was gone.

**Cause.** Each kind of result began by removing what had its name, before it was known whether anything would take that place. Inputs and shares were
not reserved.

**Fix.** Nothing of the user's is removed. A file or link is made as a draft and renamed over the old one when it is whole. A folder in the way of a
file was an error, and now the reverse is too. Since an earlier run's file now stays meanwhile, a repeated record is compared with it. Every `--in`
and `--share` is reserved, with the links on the way to it and the files that its links brought in. So is a file that
is a standard stream. An input that is `--out`, or holds it, is the
exception: there a whole result replaces a file of its name, or a second run could not replace the first one's results.

**Test.** `tests/defects/job/left-out-link-deletes-input`; `file_stays_until_a_whole_result_takes_its_place` in
`crates/tools/job/tests/users_files.rs`; `results_take_the_place_of_no_input_and_no_share` among the acceptance tests.

**Cost.** An old result and its replacement take room together for a while. A copy that is cut short leaves the old file, beside a status that is not
0. A result that is named like an input gets `.from-guest` added, even with `cp`, and a folder does so as a whole.

**Relatives,** which a separate review mended:

- With `--in . --out .`, the slip `ln -s reads.fq out/` replaced the input by a link to itself. In an input, a link that would replace a file now gets
  `.from-guest` (`link_replaces_no_file_of_an_input_that_holds_the_results`). A whole file still replaces one there, as it does locally (`whole_result_replaces_a_file_in_an_input_…`).
- If a large result's draft was removed between two clients, and the second began at the record that closes it, the earlier file passed for the result.
  A file must now [have the guest's digest](other-file-passes-for-result.md).
