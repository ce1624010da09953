# A job could read two versions of a single shared file through one descriptor

**How it showed.** Within one epoch a job closed a file that is a share by itself, the host changed it, and the job looked at it again. A failover then brought the descriptor back.
Linux has one size and one cache for a file, so after another opening that descriptor would read the new version without asking. It was shown on the file server alone, with no guest.

**Cause.** The ledger knew of openings that a rollback undoes, but not of closings.

**Fix.** The ledger keeps each closing with the number of its request. When the requests do not come in a row, the closings from there on are undone. While a handle of an older version
is open, the file's size and a new opening are held and reported, as for any file that changes while it is open.

**Test.** `handle_that_a_rollback_brings_back_keeps_the_new_version_from_the_guests_cache` in `crates/tools/hostfs/tests/requests.rs`.

**Cost.** The ledger has two more kinds of entry.

**A bug of this fix.** A new session repeats the requests that have no answer, which looked like a rollback. A later closing that stood was undone for good, and that file's next change stopped the client with 125.
A closing now goes by the board's id, and stands again once the requests skip that id (`closing_stands_although_an_earlier_request_is_repeated`). It still stays undone if the client is replaced before the skip.
