# Two clients shared one guest, and one exited with 0 without all the results

**How it showed.** A second client attached from a copy of the state folder. Each took a part of the output.

**Cause.** Only the folder's lock kept a second client out. A new session replaced the last, whose client came straight back.

**Fix.** Each client has a random identity. A new one claims the streams, and the claim goes into the board, where it counts once it is committed and so survives any failover. Until then the
new client hears only heartbeats. A client never claims again once it has had the streams: it is told that it has been displaced, and exits with 125. Before it ends a guest for any reason,
it asks the nodes whose the streams are. `resume` asks the nodes too, so a copy that was made during a suspension takes the running guest over in the same way.

A displaced client may still hold records that it has not applied, so a client locks `--out` from its first result to the job's end.

**Test.** `tests/defects/job/two-clients-split-the-results`, `client_that_was_displaced_fails_and_ends_nothing` and
`results_wait_while_another_client_writes_in_their_folder`.

**Cost.** `attach` waits for one commit, so a new client gets no output from a frozen guest until it runs again. A run's end takes one more survey of the nodes, at most 0.3 s if one is silent. Jobs that share one `--out` folder write their results in turn. The protocol changed.
