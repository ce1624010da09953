# `make test` failed now and then, on a right system

**How it showed.** `spanvm-verify spread-line-counter` failed `Stall` in about one run of four on two cores of one machine.

**Cause.** The test was wrong. A vCPU that had counted its share waited at the barrier, and printed nothing, for as long as the slowest took. `Stall`
took that for a vCPU which the machine had stopped, and a failover on top of it passed 5 s. `memory`, `timer` and `litmus` without `hot=1` had the same wait.

**Fix.** In a witness, a vCPU that has done its share works on until all have (`finish_share` and `must_work_on` in `guest/toy/kernel/program.c`). The limit, the
seeds and the shares are as they were. The test is as strict: a vCPU still prints only after real work, every extra increment is checked, and the slow vCPUs now have rivals to the end.
A vCPU that sleeps at a barrier still prints nothing, so a lost interrupt still shows. The other programs meet after every short step.

| The longest silence of a vCPU, spread over three nodes, with no fault | Before | After |
|---|---|---|
| `counter rounds=5000 spin=1` | 1.21 s | 0.11 s |
| `timer rounds=3000` | 1.95 s | 0.27 s |
| `memory rounds=1 bytes=6M` | 0.55 s | 0.17 s |

**Test.** `vcpus_of_a_witness_that_have_counted_their_share_count_on_until_all_have`, and `tests/defects/stalls/make-test-fails-now-and-then`. The script
seldom fails on a fast machine: there its stalls were 2.5 to 2.7 s before and after, which is the failover.

**Cost.** None outside the tests.
