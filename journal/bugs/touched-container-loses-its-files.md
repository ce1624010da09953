# A `chmod` of its archive makes a container lose its files

**Found by** a separate review of pipes, signals and containers.

**How it showed.** The host changed only the mode of a shared container's archive. The next command in it did not find the file that the first had written, with status 0.

**Cause.** `open-container` knows a container by its inode, size and time. A shared file gets another node with another mode, and so it is opened afresh.

**Fix.** A container is known by its place and the MD5 of its file. The place is its inode on the root disk, and otherwise its path. The attributes only say when to read the file again.

**Cost.** Each version of a container's file is read once more. That took 1.0 s for 200 MB, in one run on a local node, against 1.4 s with BLAKE2 and 1.9 s with SHA-1.

**Test.** `tests/defects/programs/touched-container-loses-its-files`, and `container-is-known-by-its-bytes` beside it.
