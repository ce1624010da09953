# `stop` exited 0 while its guest ran on

**How it showed.** `stop` had become the client, and got SIGHUP while the job was still ending. It exited 0, with no result fetched and `--disk` not written back.

**Cause.** A client detaches on SIGHUP, and `stop` took every end of its time as the client for the end of the run.

**Fix.** It looks at the run's stage, and exits with 125 if that has not ended.

**Test.** `stop_that_is_hung_up_on_has_not_succeeded`.

**Cost.** None.
