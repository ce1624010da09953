# A link's name reached the terminal raw

**Found by** a separate review of outside formats and the guards.

**How it showed.** A dangling link in an `--in` folder sent escape sequences to the terminal, and forged a line of spanvm's.

**Cause.** Each remark had to clean its own names, and this one did not. Errors about inputs lost only their newlines.

**Fix.** Every remark, and the error with which spanvm exits, is cleaned as a whole.

**Cost.** None.

**Test.** `tests/defects/security/link-name-reaches-the-terminal`.
