# One death ended a protected guest whose output was waiting

**How it showed.** With `--node-memory` of 4G and a reader that paused, more than 32 MiB of output waited in the devices. When their node died, its backup
panicked too, and the guest was lost.

**Cause.** A new view sent each checkpoint to its next node in one frame, and the transport asserts that a frame has at most 32 MiB.

**Fix.** It goes in pieces of 32 KiB, as checkpoints to a backup always have. The other messages that could grow were read for their bounds:

| Message | Bound |
|---|---|
| A vCPU that moves at a cut | Its registers, and one bounded queue for each other vCPU. |
| Deltas, lines, working sets and scouts' reports | Fixed batches, all under 1 MiB. |
| Disk orders | One request of at most 4 MiB, or one chunk of a fill. |
| The ledger, for a joiner | It grows with the nodes and not with the guest: by arithmetic, about 12 MiB for a thousand in a move. |
| A share's records | 1 GiB, against three windows of 32 MiB. |
| Anything for a client | A frame that is too long is an error, and aborts nothing. |

**Test.** `tests/defects/cluster/large-devices-checkpoint`.

**Cost.** A new version of the protocol. No change in the pause was looked for.
