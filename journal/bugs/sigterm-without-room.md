# SIGTERM to a node ended a guest that had no room for its parity

The folders had no room for a snapshot either. The node now tries one suspension, and then stays and says why. See [the account](sigterm-ends-unprotected-guest.md).

**Test.** `tests/defects/cluster/sigterm-without-room`.
