# A Linux that may not be gathered reports lockups while it boots on slow links

**This bug is mended.** After a stall, one node keeps the kernel and [lends the harts](../lending.md#stalls). The rest of this account is from before that.

**How it showed.** It was a known limit of [the mend for late ticks](lockups-at-boot.md), and then got a script. With `SPANVM_NO_GATHER=1`, 8 vCPUs and 16 GiB on four nodes, and round trips of 3 ms, Linux reported a soft lockup after 27 to 32 s.
With gathering on, that guest booted in 12 s, and one of 52 vCPUs and 200 GiB in 41 s, with no report. That is one run each, on shared cores.
At 10 ms with gathering off, a guest of two vCPUs and 8 GiB had printed nothing since it began to start its second CPU, when it was stopped after 240 s.

**Cause.** Until it has a clock source, Linux needs 20 ticks a second on CPU 0. A tick that misses a dozen pages in a row at 3 ms each takes too long for that. These runs were not traced.

**Fix.** None was tried beyond that mend, and [those for a spread Linux on such links](spread-on-slow-links.md).

**Test.** `tests/defects/stalls/lockups-at-boot-on-slow-links`, which needs the boot to end with no report. With its 32 GiB, one run of two had a report within 38 s, and with 16 GiB two of three.
