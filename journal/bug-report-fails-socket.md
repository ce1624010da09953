# A guest's TCP socket with `IP_RECVERR` gets "No route to host" after an outage (open)

**How it showed.** A separate review set that option on a forwarded connection, and the guest wrote to it while the client was stopped and a node was lost. Once the client was back, the guest's `read` failed with
`EHOSTUNREACH`. No byte was lost, but most programs would close the connection. A socket without the option, and one that was closing, got no error and delivered everything.

**Cause.** The [ICMP reports that undo Linux's back-off](bug-streams-wait-out-backoff.md) are soft errors, except for a socket with this option. The gateway cannot see which sockets have it.

**Fix.** None yet. Linux undoes its back-off only for "host unreachable" and "network unreachable", and gives both to such a socket. Nothing else was tried. The reports stay, because without them
any connection can stand still for up to two minutes, and the option is rare on TCP sockets. The runner, and so `exec`, does not set it.

**Test.** `job/report-fails-socket`, an expected failure. It passes on the code from before the reports.
