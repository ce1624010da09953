# `exec` streams and forwarded connections stood still although the guest ran again

**How it showed.** The outside check saw three waits of 5.4 to 6.0 s. A forwarded connection stayed silent after its stopped client had been continued. An `exec` stream
needed 1.7 s more than the guest after a freeze. An `exec` that was opening when the devices' node lost power answered 3.9 s after the new view.

**Cause.** Frames are lost between two sessions, and only TCP's doubling timers sent them again.

- The guest's frames for an absent station are dropped as soon as any other session takes frames from the devices, and Linux doubles its wait for as long as the absence lasts.
  In the first record the guest had made its answer at 11.3 s by its own clock, and was past 30 s when that arrived.
- The client repeated its own last 128 frames in each session, but a visit repeated nothing.

The records hold no frames, so for the two `exec` waits this is inferred.

**Fix.** One mechanism in the gateway, `recovery.rs`, serves the client and every visit, and replaces the 128 frames. With each new session the gateway announces its address, and repeats for each connection
what the guest has not acknowledged, its latest acknowledgment, and a keep-alive. The answer says how far the guest has sent. If bytes are missing, ten ICMP "host unreachable" reports follow.
Each undoes one doubling in Linux (RFC 6069), which then sends again at once. This works wherever the frames were lost, which holding them on a node would not, since that node may die too.

**Test.** `stalls/streams-wait-out-backoff`: both lines came 11 to 18 s after the return, and now come in 0.2 s, also after an absence of 90 s. `crates/tools/forward/tests/new_session.rs` checks the frames.
In `stalls/slow-thaw` the answer comes after 3.5 s, where it took 4.3 to 4.5.

**Cost.** The gateway keeps a second copy of what is unacknowledged, up to 128 frames for a connection, and checks the sum of a segment that acknowledges something twice. The effect on throughput was not measured.
Each session begins with two frames for every idle connection. No format changed.

A guest's socket that has lost bytes shows `EHOSTUNREACH` as a soft error until its next acknowledgment. One that has set `IP_RECVERR` gets that error from its next call, which is now rare, but [an open bug](report-fails-socket.md).
A guest without RFC 6069 still waits for its timer, and so do connections whose frames no longer fit in the devices' queue of 1 MiB, which is [an open bug](repeated-frames-overflow.md).

**Review.** The probe's place is kept by the gateway's port, and a port could be given out again while its last connection was still in TIME-WAIT. The two then shared one record, so the probe's made-up byte
could take its place from the wrong connection. Such a port is now passed over: `port_is_not_reused_while_its_last_connection_is_closing` in `gateway.rs`.

**A bug of the fix.** At first the gateway announced itself even with no connection. The guest's answer spent the snapshot at every resume, which
`input_spends_the_snapshot_on_the_nodes_once_it_is_committed` caught. A gateway with nothing to repeat is now silent.
