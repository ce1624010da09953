# Libraries at `/lib64` stopped every x86-64 program

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** No dynamic program started.

**Cause.** The link `/lib64` was passed over, since a folder had that name.

**Fix.** The loader is linked into that folder. If it is a share, a line says so.

**Cost.** None.

**Test.** `tests/defects/programs/own-lib64-breaks-x86`.
