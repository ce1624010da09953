# A suspension before the scrub has found damage

**This was a suspicion, and no bug showed.**

**Who found it.** A separate review of the fixes to protection wrote the script, and did not count it among its finds.

**What was tried.** A few bits changed in the second parity of three of five nodes, and the guest was suspended at once. All five shares were saved.

**Fix.** None was needed beyond [the earlier one](damaged-second-parity-kills-at-suspend.md). That one's test gives the scrub 20 s, so this script is kept beside it.

**Test.** `tests/defects/protection/damaged-parity-fails-suspend`.
