# A Linux that may not be gathered stands still on slow links

**This bug is open.**

**How it showed.** With gathering switched off and round trips of 3 ms, a vCPU does no work for 9 to 40 s.

**Cause.** A tick or a system call is a hundred misses in a row, on pages that every vCPU's kernel writes. The load balancer can ask for work faster than a CPU gets through it.

**What was tried.** With [a tick's lateness bounded by its cost](bug-lockups-at-boot.md), and [shares and hurried commits](bug-writers-stall-the-guest.md), the script's one run had a pause of 6.3 s and a stall of 19.2 s.
Neither makes a contested page come sooner. Nothing else was tried. Gathering is what avoids this, and it is on by default.

**Test.** `tests/defects/stalls/spread-on-slow-links`, which is an expected failure.

**Cost.** None of its own.
