# A `chmod` of its archive makes a container lose its files

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** The host changed only the mode of a shared container's archive. The next command in it did not find the file that the first had written, with status 0.

**Cause.** `open-container` knows a container by its inode, size and time. A shared file gets another node with another mode, and so it is opened afresh.

**Fix.** None was tried.

**Test.** `tests/defects/programs/touched-container-loses-its-files`, an expected failure.
