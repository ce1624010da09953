# Checking chunks

## The problem

A chunk is the first speculation in spanvm that could give a wrong answer. The older checks could not see one. The simulator's guest and the
toy kernel's litmus tests run in supervisor mode or without paging, so they never start a chunk. The ledger and the audit judge rights to pages,
and a chunk takes none.

## What checks what

| Check | What it holds chunks to | Size |
|---|---|---|
| `spanvm-sim --work threads` | At each commit, the plain interpreter runs the same instructions on the ledger's memory. Registers and near pages must agree. | Eight tests, 120 CPU-seconds |
| `sim/tests/exhaustive/chunks.rs` | Two homes with their directories, two or three chunks, a cut, a new view, and a node that takes a page whole. Commits are atomic, checkpoints are exact, and nothing is deadlocked. | 30 CPU-seconds |
| `jit/tests/translator/chunks.rs` | On any lines for which a proposal holds, the plain interpreter gives the chunk's registers and the proposal's stores. Counters are moved to both ends of their slack. | 40,000 programs, interpreted and translated |
| `spanvm-verify`'s four scenarios in chunks | Linux on four real nodes that fail: litmus tests, signals, `mmap`, `mprotect`, `fork`, rewritten code, and the k-mer counter on skewed reads. | Four runs, three minutes on four cores |
| `spanvm-verify steered-counter` | The same counter with `SPANVM_LINES=chunks` and free steering, on capped nodes. Each fault waits until the nodes have chosen chunks. | 140 s on four cores |
| `tests/defects/run chunks` | Direct I/O to and from far pages, spin locks, futexes, reused memory, and a spilled guest, through a suspension, a drain and a kill. | Two minutes |

**The replay does not look at proposals.** Applying a chunk's proposal to the ledger would be cheaper, but a wrong footprint would then be wrong on
both sides. The replay leaves its own stores in the ledger, so a home that applies anything else is caught at the page's next use.

**The replay's walks use the tables from boot.** A chunk may use a translation until its shootdown has ended, so the tables at the commit are the
wrong model. The guest only takes a right away and gives it back, and checks for itself that nothing is written in between.

**Footprints, followed loads and proposals have one property test.** Their contract is joint: a followed load is noted as an addition, and only
the proposal decides when that must be exact. Separate tests would each need a model of the other two.

**A run must show that chunks raced.** The evidence is a *stale* chunk, which failed for another's store, and a *drifted* one, which committed
though a counter had moved.

## Results

The last sweep ran 2,080 seeds in sixteen setups, with 5,900 faults. It replayed 3.0 million chunks, of which 170,000 wrote a near page and 250,000 had
drifted. Another 350,000 were stale. No check has found a wrong answer. On real nodes the worst pause was 3.6 s, in seven whole runs.

| Planted bug | Simulator seeds that catch it, of 60 | On real nodes |
|---|---|---|
| `no-read-hold` | 53 | `chunk-litmus` saw the forbidden outcome of store buffering. An early `chunk-upsets` missed it. |
| `chunk-in-wrong-epoch` | 15 | Not shown: the one run was cut off at 90 s. |
| `escaped-hot-value` | 56 | Not tried. |
| `siblings-write` | 33 | Both scenarios of upsets, within ten seconds. |

Three things were mended.

- **A thread could stand still for ever** on a node with eight frames, in 3 seeds of 310. After ten failed chunks a vCPU asks for a whole page, but that held
  for one miss only. The instruction's next miss opened a chunk, which unpinned the page. The fallback now lasts until the instruction retires. With that undone, 7 of 250 seeds
  hang, and with it none.
- **Bare mode could start a chunk.** Policy tested the low half of `satp`, which may be anything when the mode is zero. The engine now decides, and asserts it.
- **The audit log had no entry for a chunk's stores,** so the next gain of that page would have looked corrupt. A home now logs its chunks' right to write.

## Wrong guesses

- The first real scenario passed with `siblings-write` planted. Nearly all of its pages were far. Threads now read whole pages that they share with a neighbour, which makes those near.
- The first test of translated footprints ran almost no translated code, since the translator puts off a page that keeps changing. A count of blind stores showed that.
- One simulated hang had nothing to do with chunks. With no heuristics and links of 4 ms, every miss outlasted the guest's tick. Its ticks grow
  where `timer-hold` is off, which is the heuristic for that case. They first grew in every run, and a separate review found that weaker.
- Translated code notes an SC that has another size than its LR, and the interpreter does not. That only validates more.
- Searches with more requests for the whole page took 330 CPU-seconds for 11 million states, and found nothing. The tests keep smaller ones.

## Not checked

- The simulator runs a slice at a time, so only the real scenarios reach races between a node's threads. `checks/interleavings` does not cover guards or the far pages' lock.
- The exhaustive search has one narrow word at each home, always has room for undo, and finds deadlock but not livelock.
- The counter's digest is compared with that of one thread in the same guest. Only the number of k-mers and their total are known beforehand.
- `steered-counter` commits only some hundred chunks on four cores, where the vCPUs are gathered nearly all the time.
- `steered-counter` and `tests/defects/chunks` wait for what the nodes choose, so `make test` gives them cores of their own. One run of `chunks-beside-calls` took 90 s for no known reason.
- No check reads a share into a far page.
