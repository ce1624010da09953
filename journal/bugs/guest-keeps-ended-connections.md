# The guest keeps forwarded connections that have ended

**This bug is open.** A separate review of the clients and connectors found it.

**How it showed.** After a suspension or a killed client, an idle connection was still established 90 s later. A server that takes one caller at a time answered nobody again.

**Cause.** From reading: neither the old gateway nor the new one resets it.

**Fix.** None was tried. The new one does not know that it exists.

**Test.** `tests/defects/connectors/guest-keeps-ended-connections`, an expected failure.
