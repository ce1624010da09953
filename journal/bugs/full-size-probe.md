# The full-size benchmark reported pauses that the guest did not have

**How it showed.** `spanvm-bench scale --part full-size` gave pauses of 10.3 and 22.8 s, although answers never stopped for 2.5 s.

**Cause.** The test was wrong. The host types ten bytes a second, and `guest/ballast` read one in each turn. While a turn took longer than a tenth of a second, bytes queued in its input, and each
was charged with the wait of all before it.

**Fix.** A turn reads all the bytes that wait. That is as strict: a byte is still timed from when it is typed, and is answered only when every vCPU has begun and finished a step after it was read.

With 384 vCPUs, 32 GiB and 2 GiB written, this probe gave 2.4 to 2.6 s in three runs on a quiet machine. With 52 vCPUs on four nodes and 4 GiB written, turns are quick, and the pause was 2.0 s with either probe. At the full size it was 3.1 s.

**Test.** `ballast_hears_all_the_bytes_that_wait_in_one_turn`.

**Cost.** None outside the benchmark.
