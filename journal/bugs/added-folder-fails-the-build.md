# A read-only `--add` folder failed the build

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** The image was made, and the status was 1.

**Cause.** The build could not remove its own copy.

**Fix.** It makes that copy writable first.

**Cost.** None.

**Test.** `tests/defects/programs/added-folder-fails-the-build`.
