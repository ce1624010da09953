# A job that 0.1.0 suspended is refused its own stdin

**Found by** a separate review of upgrades.

**How it shows.** `CHANGELOG.md` says to give `resume` the same file, or to pass `--new-stdin`. The same file is refused. With `--new-stdin`, the job gets the start of the file twice: it read 16,787,134 bytes for 10,888,894, with status 0.

**Cause.** Format version 1 has no record of the source, so `stdin::check` refuses any once a byte has been taken. Neither the refusal nor the upgrade step says that the file must then be cut.

**Fix.** The refusal gives the `tail -c` command for the rest, and so does the upgrade step. Nothing in that format can prove that a file is the same.

**Cost.** One step by hand.

**Test.** `tests/defects/released/released-stdin-is-refused`, and `refusal_of_a_stdin_with_no_record_says_where_the_rest_begins`.
