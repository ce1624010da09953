# A node stayed silent after a stop, and another went unnoticed

**These are open, and were not traced.** The outside check saw each once, with seed 718305, beside other tests.

**How the first showed.** In `freezes`, one of five nodes was killed and restarted, and 0.6 s later another got SIGSTOP. After SIGCONT that one never logged or answered again, so the guest stayed frozen for the remaining 160 s.
Whether its process lived is not known. `status` advised `evict`, which the scenario does not try. Two more runs of that seed held.

**How the second showed.** In `workers`, one worker thread was held, and after 60 s its node had not been dropped. The guest ran on. Two more runs held.

**Test.** None but `make promises CHECK="--seed 718305 freezes workers"`.
