# A guest was resumed from before writes that it had seen confirmed

**How it showed.** A guest was resumed without one replica's server, and flushed its disk without printing anything. With one more folder gone, `resume` took the
old snapshot again, and the writes were lost.

**Cause.** Only output waited for two nodes to mark the snapshot as spent. A write was marked only by the replicas that had a share, which could be one. A halt
with no output before it, and the confirmation of input, were not marked on the nodes at all.

**Fix.** There is one rule: a snapshot is spent, by two members through the log, before anything of the resumed guest is confirmed or leaves it.

- The engine holds writes back while the log says that the snapshot is current. The node with the devices asks for it to be spent, with or without a client.
- The board remembers its mark in the snapshot, and carries that through failovers. A session waits for the spending as soon as the released mark differs in output, frames, input or the halt.
- Nodes tell in their status which snapshots are spent, before they send what spent them. The client, `exec` and `cp` copy that to the state folder, and judge nothing themselves.

A state folder cannot know of writes that were made while no command used it. If every node's folder is then put back from a backup, nothing is left to tell.
That cannot be mended: the folders and the state folder then hold, byte for byte, what they held after the suspension, when the snapshot had to be resumed, and `resume` has nothing else to read.
To hold such writes back until a client has noted the spending would stop every guest whose client is away.

**Test.** `tests/defects/cluster/resume-behind-confirmed-writes`. `write_to_a_disk_spends_the_snapshot_on_every_node` does not depend on the number of replicas, and
`output_input_and_the_halt_outrun_a_snapshot_once_released_and_a_new_client_does_not` covers the exit status.

**Cost.** The first write after a resume waits for two rounds of the log and two polls of 50 ms (not measured). While fewer than two nodes can mark their folders, writes
wait, and `status` says why. The protocol and the snapshot's format changed.
