# The caller of a forwarded port got a reset in place of the end of its file

**How it showed.** A job that sent a file with `nc` and ended exited 0, and its caller lacked the last lines.

**Cause.** The guest was stopped with bytes in its send queues. The client's gateway, too, gave a slow caller only two seconds to
take what it held, and said nothing afterwards.

**Fix.** The runner waits until the gateway has acknowledged every byte (`connections.c`), and the client until the callers have
taken them (`wait_for_callers`). Each gives up after a minute in which that does not happen, and then the run fails. A server that
is still sending counts as [work in flight](lingering-writer-killed.md).

**Test.** `tests/defects/job/forwarded-tail-lost-at-exit`, and `leftovers::slow_caller_gets_all_that_the_job_has_sent`.

**Cost.** The run lasts until its callers have their bytes. A caller that never reads delays it by up to two minutes, and its status is
then 125.
