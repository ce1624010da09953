# Forwarding ports to the guest

## The problem

A connection through `--forward` must outlive any node. So its host end lives in the client, its other end is the guest's own TCP,
and the nodes carry only Ethernet frames, which a failover may lose or repeat and a freeze may hold up for minutes. We took smoltcp
and did not try `passt`, which would be one more program to install and to supervise.

## What reading smoltcp changed

These came from its source, before any test failed.

- **Its wait before resending doubles up to a minute.** After a long freeze a connection would have stayed idle for up to that long
  again. So the stack gets a clock that stops one second after the guest's last frame. The gateway then sends an ARP request four
  times a second, and the first frame back starts the clock. A test freezes the guest for 62 s with 2 MiB waiting, and ends
  0.8 s after the thaw.
- **It never resends in under a second.** The same clock runs four times fast, which brings that near Linux's 200 ms.
- **It empties a socket's buffer when TIME-WAIT ends.** A host program that half-closed and then read slowly would have lost the
  end of the guest's answer. The gateway takes the remaining bytes out as soon as the guest closes.

The host's socket is set to reset on close until the guest has closed its direction. A client that stops, or is killed, cannot make
a truncated stream look whole.

## Frames that a view loses

`spanvm-verify` once saw a connection silent for 5.2 s, while the vCPUs had paused for less than two. A record had been sent just as a node joined, and the guest first saw it five seconds later.
A join is four views, and a failover followed. Each view ends the client's session, and we infer that each attempt to send the record met one, and doubled the wait for the next.
So a new session began by repeating the last 128 frames. That helped neither visits nor the frames that the guest had sent, and
[the gateway now makes up for both](bugs/streams-wait-out-backoff.md).

## Figures

The tests use a second smoltcp as the guest. To check against a real stack, we joined the gateway by a TAP device to the host's Linux
in a network namespace, once, on a busy machine. `curl` moved 100 MB down at 195 MB/s and up at 145 MB/s, and 300 downloads, 100 at
a time, all with the right checksums. In a protected guest, the 128 KiB window per commit will set the rate instead.
