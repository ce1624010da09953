# `thrashing-lines` reaches no scout when two runs share four cores

**This is open.** It breaks no promise: every such run had the right answers, and no stall over 3.4 s. But the scenario fails, since it has not reached the paths that it is for. On cores of its own it passes.

**How it showed.** Two runs of `spanvm-verify thrashing-lines` on the same four cores failed four times of four, with almost no lines fetched.

**Cause.** It is a race, and slow links are the smaller part of it. The nodes' counts are last read soon after the third fault, about 22 s into the run. The guest needs some 450 million instructions to prepare its
input before the counter begins to thrash, and the node must then see a round of refetches within one view. On shared cores the guest has got through 400 to 480 million by then.

The link counts as slow for 3 to 4.5 s of those 22, in which the guest runs at a third of its speed. Without `host-load` that is 0.3 s, and one run got through 520 million. An echo counts as slow if it is late *or* the host is loaded.
On shared cores each of those comes and goes, so four in a row are common, and the list that a slow link leaves behind makes each new view begin as slow.

**What was tried,** with two runs each, at a machine load of about 100.

| | Runs that passed |
|---|---|
| As it is | 0 |
| Without `host-load` | 1 |
| Only four late echoes in a row, or four loaded ones, make a link slow | 0 |
| A stalled program fetches lines again once it has had 64 pages in an epoch | 0 |

None was kept. The last was aimed at what follows the faults: for a minute some vCPU is always stalled, so it takes whole pages, and commits are hurried down to 512 pages an epoch.

**Later runs.** One run on four cores passed twice, in 40 and 47 s. Two at once passed too, in 62 s, but one of them with 486 findings of scouts where a run alone has over 80,000. Three at once all failed, after 170 s, and only for want of a finding.
It also failed once in `make test`, on seed 1822318419, while other work kept the machine's load above 100. The test was left as it is.

**Test.** `expected_failure_late_echoes_and_a_load_that_both_come_and_go_do_not_make_a_link_slow` in `crates/runtime/policy/tests/working_set.rs` shows the nodes' part, which is the misjudged link.
The rest is the scenario's need of cores. Three runs of it on four cores show that, but take too long for `make test`, which has six cores for each scenario.
