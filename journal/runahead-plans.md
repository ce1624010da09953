# Learning how to run ahead, for each place in a program

**The problem.** [Deep runahead](deep-runahead.md) had one depth and one guess for each vCPU, and began a pass only after six misses in quick succession. That suits a loop over a table. But three quarters of abyss walks through a Bloom
filter: each step probes about thirteen lines, and the next step depends on them. No deep pass gets past one step. So abyss waited for nearly every line there, over 1,300 times in a million instructions.

| Option | |
|---|---|
| Running the stretch again until nothing misses | Not built. It takes as many passes as there are steps. |
| A short pass at every miss | It finds a step's lines at once, but would cost idba a round trip for every few lines. |
| **Each place learns its own plan** | Chosen. |

A place is an instruction together with the stack pointer, since one lookup function serves callers that want different things. A plan is one of four depths, from 3,000 to 512,000 instructions, and one of two guesses. Each is scored by what
its passes have cost for each line that the vCPU then used, and a plain wait is the score to beat. A place spends a twenty-fourth of its costs on trying the others, and much less once all have been tried.

A wait counts for 40,000 instructions if other vCPUs want the core, and 120,000 if not. A short pass begins at the miss, so that its lines leave in one batch with the line that was missed.

What the places chose on *E. coli*, from a debugging build's counts:

| | Plan | Lines used, of those wanted | Round trips |
|---|---|---|---|
| idba, building its table | 512,000, zeros | 1,093 of 1,119 | 5.9 |
| idba, walking its graph | none | | |
| abyss, a step of its walk | 3,000, zeros | 13 of 13 | 1.0 |
| abyss, looking up all k-mers of a read | 24,000 to 512,000 | 100 of 100, to 2,015 of 2,069 | 1.0 to 3.4 |
| The k-mer counter | 24,000 or 128,000, zeros | 301 of 306, and 966 of 1,025 | 2.6 and 8.3 |

## What we got wrong

- **That the cheapest plan for each line is the best.** A miss in the middle of a deep pass's stretch began another deep pass, which seemed to pay, since it found lines beyond the first one's end. idba ran 2.6 instructions ahead for each that it retired, and
  1.1 once such a miss could begin only a short pass. Short passes must not count as such a stretch, or a place never again tries a deep one. A test of chains of pointers found that.
- **That a resumed instruction costs as much as any other.** Each line that it touches is new to it. The k-mer counter ran 13 instructions ahead for each that it retired, and 4 once they were charged three times over.
- **That a round is worth its round trip if it finds anything.** It now needs four resumptions, or twelve after a short pass.
