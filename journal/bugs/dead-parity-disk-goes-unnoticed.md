# A dead disk under the second parity goes unnoticed

**Who found it.** A separate review of protection and membership.

**How it showed.** A disk failed under a guest that wrote little. `survives` stayed 2, and two losses froze the guest for good.

**Cause.** Only a compaction, a snapshot or a second loss read that file.

**Fix.** The thread that scrubs the spill file also reads the logs back, and one that fails is given up. It gives up none while the guest is unprotected or a member is late, since a rebuild may need that log once the disk is mended.

**Cost.** Each node reads about 2.5 MiB/s more. A dead disk is found at once, but one damaged block among 20 GiB only within two or three hours. A disk that hangs under a guest that writes nothing is still not found.

**Test.** `tests/defects/protection/dead-parity-disk-goes-unnoticed`, and `scrub_loses_a_damaged_log_unless_it_is_needed` in `memory`.
