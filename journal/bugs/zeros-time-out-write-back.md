# A long run of zeros timed the write-back out

**Cause.** A node that read out a replica sent nothing for zeros, and the client gives up after 120 s of silence.

**Fix.** Each chunk of zeros gives an empty piece. A timer would have hidden a disk that hangs.

**Test.** `reader_of_a_copy_hears_of_every_mebibyte_of_written_zeros` in `runtime/disk/tests/large.rs`.
