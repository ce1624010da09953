# One hot page

## The benchmark

`spanvm-bench hot-page` runs 128 contenders and 32 bystanders on 8 nodes of 3 cores. A bystander hashes for about 10 µs and
then loads or adds to a count anywhere in a 16 MiB table. The host times the lines `begin` and `end`. Each vCPU is stopped by
its own timer, so that stopping shares no page. `transfers_per_s` is counted at the home, and is an upper bound.

`bystander_speed` can be far above 1. In the run that it is compared with, contenders have a page for each node and keep every
core busy. When they share one page, most of them are parked.

## Before

Commit 5e3ddca, which is cf99404's engine with counters. A quiet 32-core machine, 2.5 s a run, median (worst) of three:

| | atomic | test-and-set | ticket |
|---|---|---|---|
| increments a second | 56 M | 0.75 M | 2,900 |
| `transfers_per_s` | 2,188 (2,218) | 4,743 (5,268) | 2,898 (3,072) |
| `fairness` | 0.68 (0.59) | 0.029 (0.001) | 0.99 |
| `bystander_speed` | 14.8 (14.4) | 1.42 (1.27) | 1.07 (0.92) |
| `throughput_vs_one_node` | 0.67 (0.55) | 0.008 (0.007) | 0.015 of one hop a handover |

We expected 100,000 transfers a second, and saw none of that: a pin of 1,000 instructions for each of 16 waiters was already a
hold time. The trouble was elsewhere. The page nearly always left a node while one of its vCPUs held the lock, so seven nodes
got it only to spin, and it went back to the same one. With a ticket lock, every handover took the page from all eight nodes.

## What was built

Delegation alone cannot reach the bar for a counter. One node adds 70 M times a second, and no message is that cheap. So there
are two cures, chosen by what the vCPUs do.

**Turns** (`machine/turns.rs`), for a page that is written every few instructions. The page stays on a node for about 1.5 ms,
where those that want it run one after another for equal counts of instructions. A turn ends just before the vCPU's next atomic
instruction on the page, which for a lock is just before taking it. A page is *tried* as crowded when a vCPU has missed nothing
else eight times, and stays so only while turns go on writing it and another node wants it.

**Visits** ([delegation.md](delegation.md)), for a page that vCPUs wait on. A ticket lock's waiters queue at its home.

## What went wrong

- At first a visitor that had waited started its streak again, so that a ticket lock would never try turns. But then a
  test-and-set lock never did either. The home's own vCPUs took it at full speed, and the visitors got what was left: fairness
  was 0.031 (0.006) at 967ddf0. Now both try, and the ticket lock's failed trials come half as often each time.
- Waiting for a turn counted as fighting over a page, which invites gathering. It no longer counts.
- No visitor ever waited at first. The toy's wait loop called a function that read a flag on another page, and a visit can do
  neither. We made the loop inline and free of that load, as Linux's is. That took the ticket lock from 1,000 to 40,000
  handovers a second (3 nodes of 2 cores, a busy machine). It is a change to the benchmark that suits the cure: **a wait loop that
  touches a second page gains nothing.** The table above was measured with the changed loop.

## After

Commit e083482, the same kind of machine, 4 s a run (the benchmark's default is 10), median (worst) of three. Other work on the
engine lies between the two commits too.

| | atomic | test-and-set | ticket | bar | goal |
|---|---|---|---|---|---|
| increments a second | 81 M | 36 M | 41,000 | | |
| `transfers_per_s` | 946 (1,005) | 1,328 (1,452) | 121 (123) | 5,000 | 1,000 |
| `fairness` | 0.92 (0.92) | 0.92 (0.91) | 0.74 (0.74) | 0.25 | 0.8 |
| `bystander_speed` | 3.9 (3.8) | 1.29 (1.28) | 0.87 (0.87) | 0.85 | 0.98 |
| `throughput_vs_one_node` | 1.01 (0.87) | 4.2 (3.2) | 0.29 of one hop a handover | 0.3 | 0.8 |

Every bar holds, the ticket lock's bystanders only just: at 967ddf0 they had 0.80 (0.74), and then lobbies were looked at after every
slice. The test-and-set lock beats one node because its turns never contend, while one node's three cores do. The ticket lock's
fairness fell from 0.99, which we have not explained. The home's own vCPUs still spin in place of waiting in the lobby, and that is
where we would look first for both its fairness and its speed.

## A false alarm, and a late timer

Runs of 2 s later gave the ticket lock a fairness of 0.02 to 0.15. At the default of 10 s on a quiet machine there was no such fall: 0.90 to 0.99 in three runs at `0742656`, and 0.89 to 0.94 in six at `ce65923`.

We had each vCPU print its count and when it stopped, on a busy machine. They stopped up to 0.9 s apart, because the timer that ends the run was held back like a tick, and for each vCPU by a different time. The last then had the
lock to itself, and made 351,378 of 372,177 increments. Now a timer that is set 200 ms ahead or more is never held. Two such runs then stopped within 40 ms, with a fairness of 0.89 and 0.93, and three on 8 cores had 0.56, 0.99 and 0.99.

We did not let a spin end a hold, which was the first idea: a visitor would take its tick just as it came back with the lock.
