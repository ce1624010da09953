# `stop --config` waits for ever for the last of a pair

**Found by** a separate review of the operator's tools.

**How it showed.** One node of a pair had been evicted, and the other waited for a new one. `stop --config` gives up on a frozen guest after 15 s, but waited without end for a way into this one.

**Cause.** That guest is `recovering`, so that a node can join it. `stop` took only `frozen` and a wait for room to mean that a guest cannot be told anything.

**Fix.** `GuestStatus::awaits_a_node` covers both. `stop` then exits with 125 after 15 s, since too few members answer, and names `--force`.

**Cost.** None.

**Test.** `tests/defects/stored/stop-by-key-waits-for-a-survivor`.
