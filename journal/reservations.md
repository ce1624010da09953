# A store-conditional after A-B-A

**The problem.** An SC is a compare-and-swap with the value that its LR read. So it succeeded if another vCPU had changed the word and changed it back, which the specification forbids. Code that reads a node's
`next` between the two, to pop a list, could get a wrong answer.

| Option | |
|---|---|
| Have every store look for reservations on its line | Not built. Every store would pay for a lookup, and the lookup would race with the SC. |
| Keep the page from all other TLBs between LR and SC | Not built. Every contended lock would go through coherence, even within a node. |
| Decide at the LR, from the code, whether its loop is plain | It cannot be exact. A branch may leave the loop, load something, and jump back to the SC. |
| **End the reservation at any instruction that could tell** | Chosen. |

If the hart does nothing between the two that others can see, or that sees them, then the LR can be taken to have happened just before the SC, when the word held the same value. No program can tell the difference.
Loads, stores, atomics, `fence.i` and system instructions could tell, so each ends the reservation. The specification allows that: it promises progress only to *constrained* loops, which have none of them,
and asks other code for a fallback. An unconstrained loop with no fallback now spins for ever, where it used to be nearly always right.

Translated code clears one byte after the first such instruction of each run. The ten million random instructions still agree with QEMU.

**The cost** is up to 4%. With one vCPU, side by side on a busy machine, idba on the `--short` reads took 14.2, 16.6, 14.4 and 14.6 s before, and 14.6, 17.3, 14.8 and 14.8 s after. For `gzip` and `sha256sum` the
noise was larger than any difference.

## Without `pin-hold`

With every heuristic off, a page stayed for one instruction, so it could leave between an `lr` and its `sc`. One seed of the simulator, with 4 ms links and loops of up to 4,000 compare-and-swaps, then took 101,000 handovers
where 20,000 are usual, and outlasted the simulator's patience. It ended right when given more. We did not find which change had drawn that history, nor trace its loops.

The page now stays for 16 instructions, the longest loop that the specification requires to succeed. That seed takes 21,000. In 500 fresh seeds the eight longest runs fell from 27,000 to 38,000 handovers to 16,000 to 31,000, and neither build
showed the long tail again. So this shortens such runs, and is not proved to end them.
