# Beside busy connections, a quiet one still waits out TCP's back-off after an outage

**This bug is open.** Nothing is lost.

**How it showed.** It was a known limit of [the gateway's recovery](streams-wait-out-backoff.md), and then got a script. The client was stopped with 3 MiB in flight on 24 forwarded connections, and the node with the devices was lost twice.
A line that the guest had written to another connection came 14.6 s after the client's return. With nothing in flight it came after 0.1 s.

**Cause.** From reading: a new session begins with up to 16 MiB of repeated frames, all at once, and the devices' queue drops what is beyond 1 MiB. A connection's probe is sent only once. If it is dropped, no report follows, and the guest waits for its doubled timer.
The second loss only takes away the frames that [the node keeps for the client](report-fails-socket.md).

**Fix.** None was tried. The probes could go before all repeated data, or be sent again until they are answered.

**Test.** `tests/defects/stalls/repeated-frames-overflow`, an expected failure of 31 s. In each of two runs, 3 of its 24 quiet connections had no line after 5 s. With nothing in flight all had theirs.
A freeze of 15 s with 5 MiB in flight did not show it, since the gateway's own clock stands still meanwhile: every connection was answered 1.4 s after the guest's first line.
