# A run exited 0 with another file, or a mixture, in the place of a result

**How it showed.** A client died within a large result, and its draft was removed or written by somebody else. The next client went on from the middle. If an earlier file
ended in the same bytes, that passed for the result, and another draft was always carried on. Two clients on different machines could also write one draft at once,
since a lock on a folder does not reach beyond its machine on NFS.

**Cause.** Nothing tied the bytes before the replay to the guest's. Only the size and time of a whole draft were kept, in a state folder that may be old.

**Fix.** The runner sends a digest with the record that closes a file. The client reads the draft once more and compares, and checks that what it has renamed is what it has read.
With no draft, the file of that name must have the digest. So a right result rests neither on the state folder nor on the lock, which now only spares two writers an error.
After that error the results are still in the guest, and `cp` fetches them.

**Test.** `replay_from_within_a_file_takes_no_other_that_only_ends_like_it` and `second_writer_of_a_draft_makes_no_mixture_pass_for_the_result` in `crates/tools/job/tests/resume.rs`.
No test has two machines, or hits the moment between the reading and the renaming.

**Cost.** Each result is hashed in the guest and read back on the host. A run with a result of 512 MiB on one node took 4.5 and 5.1 s, against 4.2 and 4.8 s, on a busy machine. A result that has left the host's cache costs a read of its disk.
The job protocol's version is 6, so an image must be built again.
