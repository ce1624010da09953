# With over 48 vCPUs for each core, on a busy host, Linux stands still for over 5 s

**This bug is open.**

**How it showed.** 50 vCPUs on three nodes of one core, with four busy loops beside each, lose their leader. A thread or a synced record waits for over 5 s.

**Cause.** So many vCPUs are never gathered, a miss takes milliseconds, and the kernel's paths have hundreds in a row.

**What was tried.** One run each.

| The longest stall, s | A thread | Output | Input | A synced record |
|---|---|---|---|---|
| [Timely ticks](bug-lockups-at-boot.md), [shares and hurried commits](bug-writers-stall-the-guest.md) | **6.8** | 3.5 | **5.0** | **10.3** |
| The same, with no bound on how many vCPUs are gathered | **18.8** | **8.0** | **22.8** | **11.8** |

Gathering is worse: 50 busy vCPUs then share a fifth of one core. So the bound stays.

**Test.** `tests/defects/stalls/spread-on-a-busy-host`, which is an expected failure.

**Cost.** None of its own.
