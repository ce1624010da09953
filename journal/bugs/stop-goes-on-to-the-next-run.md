# `stop` went on to the next run's client

**Found by** a separate review of the changes to the client.

**How it showed.** It missed the moment between two runs in one folder, and ended the second when that one's client was hung up.

**Cause.** That of [a find in another review](stop-ends-the-next-run.md).

**Fix.** The same.

**Cost.** None.

**Test.** `tests/defects/stored/stop-goes-on-to-the-next-run`.
