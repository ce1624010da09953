# Another user's lock on `--out` hangs a run

**Found by** a separate review of outside formats and the guards.

**How it showed.** It waited even through SIGTERM.

**Cause.** The client locks the folder itself, which anyone who can read it can do too.

**Fix.** The lock is on `.spanvm-lock-UID` in that folder, which only its user can open, and which is there only while results arrive. A file of that name that is another's is not used.

**Cost.** Two users' jobs no longer take turns in one folder. Each result is still checked against its digest.

**Test.** `tests/defects/security/stranger-locks-out`.
