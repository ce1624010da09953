# An Apptainer script's `cd` left a wrong `PWD`

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** COMMAND was in `/job`, with `PWD=/opt`.

**Cause.** That variable was taken from the scripts' shell.

**Fix.** It is left out.

**Cost.** None.

**Test.** `tests/defects/programs/apptainer-script-leaves-a-wrong-pwd`.
