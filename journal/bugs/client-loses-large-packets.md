# A client whose path loses large packets stands still, and says nothing

**This bug is open.** A separate review of the clients' record found it.

**How it showed.** The path between the client and the node with the devices began to lose packets of over 1,500 bytes. All other paths were sound. Input, output, forwarded connections,
`exec` and `cp` stood still for as long as that lasted. `status` said `running` and `protected` with no `detail`, and the client said nothing. It breaks P20.
A path that is [cut wholly](client-cut-from-the-devices.md) costs under 2 s, and a node that loses large packets to its peers is dropped.

**Cause.** From reading: a session is judged only by what the node sends, and its heartbeats are small. The client's writer has no time limit (`Session::open`). The canvass asks with small messages, so it finds the direct path sound, and takes no detour.

**Fix.** None was tried. The client could give up a session whose bytes stay unacknowledged, and probe the direct path at full size, as the nodes do.

**Test.** `tests/defects/stalls/client-loses-large-packets`, an expected failure.
