# Running the vCPU whose ticket has come

**The problem.** While Linux initialises its page records, hundreds of gathered vCPUs queue for the zones' ticket locks. Spinners took turns in one queue, so each handover waited for about
half a round of them.

| Option | |
|---|---|
| Park a vCPU in `wrs.nto` until its word changes | Not built. Every handover and every new ticket changes the word, so all would wake. Stores are not watched either. |
| Read the ticket from the word | Not built. It would have to recognise one lock's layout. |
| **Order the waiters at each word by their arrival** | Chosen. A fair lock serves them in nearly that order. Every other turn goes to the first at some word, and the rest go round all, so a wrong guess at most halves or quarters a vCPU's turns. |

It applies to vCPUs that spin with a reservation, on a node that has more than four for each core. `SPANVM_WITHOUT=seniority` turns it off.

## Figures

All runs had 384 vCPUs on six cores of a busy machine, and are single.

| | Before | After |
|---|---|---|
| 384 GiB on ten unprotected nodes: seconds for a trivial job | over 75, and 73 | 58, and 46 |
| Soft lockups that Linux reported, in the second pair | 586 | 159 |
| The same on one node: seconds for the page records | 8.8, 5.9 | 4.7, 5.8 |
| A program's ticket lock with 380 threads: handovers a second | 7,500, 6,900 | 6,400, 9,300 |

So the boot gains a quarter or more, and still complains. One node gains nothing that shows.

## Wrong guesses

**That a program's lock would gain too.** At first a vCPU kept its place only if it had run a few instructions between two waits, so each tick sent it to the back. Now it also keeps it if only those
registers differ that its laps change, which a new ticket does not pass. The lock was still no faster. We suppose that the ticks of 384 vCPUs take the cores, but did not profile it. The first pair
of boots and the runs on one node had the first rule.

**That the round could follow the same order.** Two vCPUs that keep coming back to one word would then always be next, and the waiters at other words would starve. It goes by slot.
