# A client that could not reach the devices' node waited in silence

**Who found it.** A separate review of the clients' record under faults.

**How it showed.** Everything stood still, and `status` blamed a missing client.

**Cause.** The client went only straight to that node, and waited until it answered for itself.

**Fix.** Any member passes a connection on to another member of its view (`Request::Relay`). When the node with the devices or the leader does not answer a canvass, it is also asked through a member that does.
Sessions, visits, `drain` and `suspend` then take that detour, after half a second's try of the direct path. The search runs beside the usual one, so a node that is really dead is given up as soon as before.
To move the devices was not built: it costs a view, and a second client may have other routes.

**Test.** `tests/defects/stalls/client-cut-from-the-devices`, where stdout now stands still for 1.6 s, and `cut-client-finishes-its-job`.

**Cost.** The protocol has a new request. A session keeps its detour until the view ends, even if the path is mended. What ends a guest or proves a disk still goes only by direct paths.
