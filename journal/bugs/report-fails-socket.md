# A guest's TCP socket with `IP_RECVERR` got "No route to host" after an outage (partly open)

**How it showed.** A separate review set that option on a forwarded connection, and the guest wrote to it while the client was stopped and a node was lost. Once the client was back, the guest's `read` failed with
`EHOSTUNREACH`. No byte was lost, but most programs would close the connection. A socket without the option, and one that was closing, got no error and delivered everything.

**Cause.** The [ICMP reports that undo Linux's back-off](streams-wait-out-backoff.md) are soft errors, except for a socket with this option. The gateway cannot see which sockets have it.

**Fix.** A report is sent only if bytes are missing, so they now seldom are. The node with the devices keeps the last 512 frames that were for the client, whether it was away or its session broke, and begins each
session with them. The guest's latest repetition is among those. Visits still rely on reports, but the runner does not set the option.

**Still open.** If that node is lost as well before the client is back, or the frames that matter are not among the last 512, the reports are sent, and such a socket gets the error.
Linux also gives it the error by itself once its ARP requests have gone unanswered, as on any network.

**What was tried in place of the reports.** Each was sent ten times in `stalls/streams-wait-out-backoff`, to Linux 6.12, in one run.

| | The `exec` stream came after |
|---|---|
| The reports | 0.2 s |
| Duplicate acknowledgments | 14.7 s |
| A zero window, and then a full one | 13.4 s |
| SACK of the missing bytes, taken back again, and a D-SACK | 14.6 s |
| ICMP "fragmentation needed", to 576 bytes | 12.3 s |

The guest's kernel is older than `tcp_rto_max_ms`. Keeping frames in the checkpoint until the client confirms them would close the rest but for a bound on their number. It changes the protocol and the snapshot, and was not built.

**Test.** `job/report-fails-socket`, and `client_begins_with_its_latest_frames_…` in `crates/runtime/node/src/switch.rs`. `job/report-after-two-outages` is an expected failure.

**Cost.** One more copy of each frame for the client, which was not measured, and up to 0.8 MB on the node. A new session repeats that much, and TCP drops what it has seen. No format changed.

**Review.** A node kept those frames while the devices were elsewhere, and repeated them if the devices came back. Had a connection carried 4 GiB meanwhile, old bytes could have fallen within its window. A separate review
found that by reading. A frame is now repeated only if the guest has sent under 2²⁰ since: `frames_from_before_the_devices_were_away_…` in `switch.rs`.
