# A node asked to join for ever

**How it showed.** A joiner was out of reach while the guest was suspended and resumed. It never became a member.

**Cause.** A resume gives every member a new identity. The joiner went on calling the old ones, and took any answer about the same run as a reason to wait.

**Fix.** An answer is a reason to wait only if it names the joiner, or if its guest can take a node in and still has one of the members that the joiner calls. After
eight seconds without one, the node starts over. A rebuild of any length is still waited for.

These are all the places where a node waits for another process:

| It waits for | Until |
|---|---|
| Admission | As above. While there is hope, the log says every 30 s what is needed, and how to give up. |
| Members, while frozen | They return, which may rightly take any time. `status` names them, and says how to give up. It leaves [a view that is over](dropped-node-captures-idle-cluster.md). |
| A guest, if a client started the node | 150 s without a sign of one. |
| A peer's answer, as a client | 2 s for each step. |
| A caller's handshake | 10 s. |
| A client's next request | Its machine has not answered TCP's probes for 135 s. This had no end. |
| A client that loads or resumes | Its lease runs out. |
| A client to take what is sent | TCP gives up, or the view ends and the node starts over. `status` says that the job waits for its client. |
| A snapshot to be spent | The client or the view goes. A visitor is refused after 5 s. |
| The other members' shares | Each gives up on its own disk after 60 s, and a silent one is a loss or a freeze. |
| Its drain, after SIGTERM | It is drained or refused, or the guest has been frozen for 6 s. It no longer waits for parity that has no room. The log says that a second SIGTERM ends it. |
| A client to read its copy, after SIGTERM | [30 s](stopping-node-leaves-with-the-disk.md). |
| The last process on its address | 10 s. |

**Test.** `tests/defects/hangs/joiner-stranded-by-resume`, and `node_probes_a_silent_client_to_see_whether_its_machine_has_gone` in the acceptance tests.

**Cost.** A joiner also starts over if its guest stays frozen for eight seconds, and asks again when that runs.
