# With over 48 vCPUs for each core, on a busy host, Linux stands still for over 5 s

**This bug is open.**

**How it showed.** 50 vCPUs on three nodes of one core, with four busy loops beside each, lose their leader. A thread or a synced record waits for over 5 s.

**Cause.** So many vCPUs are never gathered, a miss takes milliseconds, and the kernel's paths have hundreds in a row.

**What was tried.** One run each.

| The longest stall, s | A thread | Output | Input | A synced record |
|---|---|---|---|---|
| [Timely ticks](lockups-at-boot.md), [shares and hurried commits](writers-stall-the-guest.md) | **6.8** | 3.5 | **5.0** | **10.3** |
| The same, with no bound on how many vCPUs are gathered | **18.8** | **8.0** | **22.8** | **11.8** |
| [Nodes that take turns](spread-on-slow-links.md) of 200 ms, with 300 pages requested once in each | **5.9** | **5.7** | **7.3** | **6.6** |
| Turns of 267 ms, with 1,000 pages requested after every cut | 4.4 | 3.6 | 4.3 | **5.4** |
| The same with turns of 160 ms, and only where a contested page takes a millisecond | **7.0** | 4.4 | **7.1** | **16.8** |
| Turns that are passed on in a message, in which a kernel that is late runs on | **5.5** | **5.5** | **7.2** | **7.1** |
| The same as they are now, in which it is stopped | **14.2** | **14.2** | **26.6** | **18.3** |

Gathering is worse: 50 busy vCPUs then share a fifth of one core. So the bound stays. The first three runs with turns were on a machine of 32 cores with a load of 45 to 70. None held the 5 s. The last two rows are from quiet cores of a busy machine, and are why a guest with many vCPUs takes no turns.

**Test.** `tests/defects/stalls/spread-on-a-busy-host`, which is an expected failure.

**Cost.** None of its own.

**A relative.** `spanvm-verify spread-line-counter` once paused for 10.0 s, on two cores that it probably shared with the boot of 52 spread vCPUs. Beside such a boot it failed four times of four, with stalls of 14 to 35 s.
Without one it passed 108 runs, with up to four at once on two cores, and six more beside four busy loops for each core. There `3f948eb` failed three times of three.
