# An open shared file never grew

**Found by** a separate review of the clients and connectors.

**How it showed.** `tail -f` missed an appended line, with status 0.

**Cause.** A file that had been opened kept its size, so Linux sent no read that could fail.

**Fix.** A file that has grown in place gives its new size. The read then stops the client with 125, as the manual says of any change to an open file.

**Cost.** A job that follows a growing file stops, where it used to miss the rest.

**Test.** `tests/defects/connectors/followed-file-never-grows`.
