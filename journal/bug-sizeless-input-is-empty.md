# An `--in` file with no true size arrived empty

**How it showed.** `--in /proc/version` gave the job an empty file, with no word. Some file systems in user space give their files a size of zero too.

**Cause.** A file was sent up to the size that it had when it was listed.

**Fix.** A file that has bytes beyond its size is refused before the boot.

**Test.** `input_that_is_longer_than_its_size_is_not_sent_as_empty` in `crates/tools/job/tests/resume.rs`.

**Cost.** One more read of each input. A `--share` still shows such a file as empty.
