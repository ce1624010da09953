# A socket with `IP_RECVERR` still fails if a node dies while the client is away

**This bug is open.** It is what is left of [report-fails-socket](report-fails-socket.md), whose account has the cause and all that was tried.

**How it showed.** The client is stopped, and the node that keeps its latest frames dies. The guest's socket then gets `EHOSTUNREACH`. No byte is lost.

**Test.** `tests/defects/job/report-after-two-outages`, an expected failure.
