# Many callers of a small server wait for minutes

**This bug is open.** A separate review of the clients and connectors found it.

**How it showed.** Of 100 callers of an idle `listen(5)` server, 42 were answered in 25 s.

**Cause.** The guest drops their SYNs, and has no cookies. The gateway repeats them all at once, at doubling intervals.

**Fix.** None was tried. The kernel could have `CONFIG_SYN_COOKIES`.

**Test.** `tests/defects/connectors/callers-retry-in-step`, an expected failure.
