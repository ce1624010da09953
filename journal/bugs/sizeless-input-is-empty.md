# An `--in` file with no true size arrived empty

**How it showed.** `--in /proc/version` gave the job an empty file, with no word. Some file systems in user space give their files a size of zero too.

**Cause.** A file was sent up to the size that it had when it was listed.

**Fix.** A file that has bytes beyond its size is refused before the boot. A `--share` showed such a file as empty too, and opening it there is now a failed read, which stops the client.

**Test.** `input_that_is_longer_than_its_size_is_not_sent_as_empty` in `crates/tools/job/tests/resume.rs`, and `file_that_is_longer_than_its_size_does_not_pass_for_an_empty_one` in `crates/tools/hostfs/tests/requests.rs`.

**Cost.** One more read of each input, and of each empty shared file that is opened.
