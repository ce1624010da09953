# A folder that could not be searched stopped the client

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** A share held a colleague's folder of mode 744. A job's `find` ended the client with 125.

**Cause.** The folder could be opened but not listed, and an error in a listing is a fault, since a program may take it for the end.

**Fix.** Opening a folder checks that it can be listed, so the job is told "permission denied" there.

**Cost.** One more `open` on the host for each folder that the guest opens.

**Test.** `tests/defects/results/unsearchable-folder-stops-client`.
