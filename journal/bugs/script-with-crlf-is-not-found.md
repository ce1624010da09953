# A script with CRLF was called missing

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** `./script: command not found`.

**Cause.** Linux has one error for a missing program and for its missing interpreter.

**Fix.** If the path is there, the message names its line ends or its interpreter.

**Cost.** None.

**Test.** `tests/defects/programs/script-with-crlf-is-not-found`.
