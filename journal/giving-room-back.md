# Giving room back

The spill file and the file of logs only grew. That [lost a guest](bugs/mended-losses-eat-the-snapshots-room.md), and [stopped an upgrade](bugs/second-drain-lacks-room.md).
Sampling both files' blocks through four losses showed where the room was: up to 147 MiB idle in the logs, and 52 in the spill file, of which 20 to 36 had only been reserved.

The rule is now that a file holds what its view asks for. One thread reserves and gives back, in steps of 8 MiB, so a writer never waits long.

| Option | |
|---|---|
| Punch holes in the logs | Not built. A reservation would no longer be one range, so a failover would have to fill every hole within a claim's 3 s. |
| Move the logs' last blocks forward, and truncate | Chosen. The file stays one range, and any file system can do it. |
| Move spilled frames likewise | Not built. A frame's address gives its place in the file, and TLBs hold addresses. |
| Punch out free frames at once | Not built. A burst needs them, and on a full disk could not get them back. |
| Punch them out for a snapshot only | Chosen. The process then ends, as a rule. If it goes on, the holes stay, and the file grows at its end. |

A frame that is in use stays in the file although RAM has come free. So `plan` counts each spill file at its largest.

A wrong guess was that giving back would be enough. The layout after a repair has more parity than the first, which `plan` had never counted.
