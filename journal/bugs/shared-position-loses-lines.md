# Under `make -j >log`, a client wrote over other programs' lines, and all exited 0

**How it showed.** Two clients and a script wrote to one open file. It ended up with 1.2 MB of their 3.1 MB.

**Cause.** `write` locks a file's position, and `sendfile` does not. [The client uses `sendfile`](../killed-client.md), since that records its own progress.

**Fix.** The client reserves a place with one `lseek`, which does lock the position, and fills it through a descriptor of its own. After an error it gives the rest back, and after a kill
the next client does. A file that it cannot open anew takes a plain `write`.

A plain `write` for every file was weighed. After a kill the next client must then read the write back, and it [repeats that](rotated-log-repeats-a-write.md) if the file has gone.

A relative: with `>>`, the client learnt where a write had gone from the shared position, which others had moved meanwhile. `attach` then repeated what was not synced: 35 MB in 100 kills. It now appends through a descriptor of its own.

**Test.** `tests/defects/job/shared-position-loses-lines` and `reserved-place-is-filled`, and `nothing_is_repeated_beside_a_writer_that_shares_the_open_file` in `client/tests/outlet.rs`.

**Cost.** [A place can show as zeros until it is filled](shared-log-shows-zeros.md). One more descriptor for a file that is appended to. It cost no time that could be measured.
