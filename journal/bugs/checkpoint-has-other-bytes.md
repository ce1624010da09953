# After a power cut, `cp` gave another file's bytes, or lacked synced files

**Cause.** The root disk had no journal, since it used to be thrown away after each run. A folder on the disk could name an inode whose blocks had been used again.

**Fix.** The image has a journal of 32 MiB, which is a hole in its file. `cp` could already replay one. From a disk that has none and was not shut down,
`cp` saves what it finds and exits 125.

**Tests.** `tests/defects/job/checkpoint-has-other-bytes` and `synced-results-vanish`; `formats.rs` for a disk without a journal.

**Cost.** Up to 32 MiB in each replica. A guest's `fsync` waits for more commits, which was not timed.
