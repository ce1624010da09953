# The members' word came too late for the proof

**Found by** a separate review of the fixes to stored data and placement.

**How it showed.** With two of five servers dead, `stop --force` exited with 125, and worked the second time.

**Cause.** It went on with the record of the run as it was before it had noted what they said.

**Fix.** It uses their word at once.

**Cost.** None.

**Test.** `tests/defects/stored/members-word-comes-too-late`.
