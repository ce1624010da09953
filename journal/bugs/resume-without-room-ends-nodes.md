# `resume` ends nodes whose folders lack room for a second parity

**This bug is open.** It was found by a separate review of plans, room and parities.

**How it showed.** Two folders had room for their spill files, but not for the logs beside them. Both nodes exited with 1 while they read their shares,
and `resume` said only that their connections were closed. With less room yet it refuses, and says why.

**Cause.** From reading: `check_this_server` counts the spill file and not the logs, and nothing is reserved before the share is loaded.

**Fix.** None was tried.

**Test.** `tests/defects/protection/resume-without-room-ends-nodes`, an expected failure.
