# Another user's lock on `--out` hangs a run

**This bug is open.** A separate review of outside formats and the guards found it.

**How it showed.** It waited even through SIGTERM.

**Cause.** From reading: the client locks the folder itself, which anyone who can read it can do too.

**Fix.** None was tried. The lock needs a file that only its writers can open.

**Test.** `tests/defects/security/stranger-locks-out`, an expected failure.
