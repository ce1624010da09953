# `attach` could add an error to the log of a detached job that had ended well

**How it showed.** A detached job ended just after `attach` had begun, and its stderr then had "the guest has already ended".

**Cause.** `attach` waits half a second for the lock of the client in the background. If that one ended meanwhile, it started another, which found nothing to do and said so.

**Fix.** That client ends without a word.

**Test.** `client_that_comes_too_late_adds_nothing_to_the_log`.

**Cost.** None.
