# A job read files that were never shared

**How it showed.** With `--share ref.fa --out .`, a job replaced `ref.fa` by a link while it ran. The next client followed the link, and shared the
folder that it led to.

**Cause.** Shares were not reserved, and `open_anchor` opened a share by its path, following links.

**Fix.** Shares are [reserved](left-out-link-deletes-input.md), and the path that was resolved when the run began is [opened without following any
link](summary-led-astray.md).

**Test.** `tests/defects/security/shared-file-swapped`; `link_in_the_place_of_a_share_or_of_its_folder_is_not_followed` in
`crates/tools/hostfs/tests/requests.rs`.

**Cost.** A client on another machine must find a share at the same resolved path, with no link on the way.
