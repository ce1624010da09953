# A script on the PATH is called missing

**Found by** a separate review of real assemblers.

**How it showed.** A script in `/usr/local/bin`, where `image build --add` puts it, was run by its name. With CRLF line ends, or with a `#!/usr/bin/python3` that the image lacks, the job said `assemble: command not found`. With its whole path, the message named the cause.

**Cause.** `explain_absence` in the runner's `command.c` opens the program only if its name has a slash. So [the earlier fix](script-with-crlf-is-not-found.md) misses whatever is found on the PATH.

**Fix.** It looks along the PATH too.

**Cost.** None.

**Test.** `tests/defects/programs/script-on-the-path-is-not-found`.
