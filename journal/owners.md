# Dividing the engine among owners

**Problem.** We wanted to add a second way to reach memory, by the cache line, and found no place to put it. The engine's files were small,
but they were all one type: `Machine` had 34 fields and 194 methods in 24 files, and 22 of those files formed one cycle of calls. Any method could
take any lock. Heuristics also held mechanism that safety rests on. Every TLB fill went through the file about compression, and a cut's write-back
through the one about working sets. So only one heuristic could be switched off, and we could not show that the rest were there only for speed.

**Options.** Both divide the state among four owners: memory, the vCPUs, the checkpoints and the devices.

- *Owners call each other through traits.* This is the smaller change. But memory would still wake a vCPU with a shard locked, so the nested locks
  would stay, and so would the cycle, now hidden behind an interface. Not built.
- **Owners return effects, and one place routes them.** Chosen. Memory returns whom it has woken, a vCPU returns what it wants sent, and
  `dispatch/` passes each on once the owner's locks are free. No effect outlives the caller's hold on the stop-the-world lock, so a cut never finds one pending.

**The exception.** The devices hand their effects over while they are still locked. If two workers each routed theirs afterwards, an interrupt line that
was raised and then lowered could arrive the other way round. `devices.rs` says so at its top.

**Services.** Three things fitted no owner, since every owner needs them: the scheduler, the CPU backend and policy. They lie below the owners and know
nothing of them. Policy is a crate of its own, which cannot reach a page, a vCPU or a socket. [Each heuristic](../docs/heuristics.md) has a switch, and the simulator
passes with all of them off.

**How we know that behaviour did not change.** The simulator's *fingerprint* is a hash of every message and the time at which it was sent. It was equal before
and after on 800 runs: 100 seeds in each of 8 setups. That held at the first try, and again after we had ported three fixes that were made meanwhile.
The simulator has one thread, so this says nothing about races, which have [checks of their own](interleavings.md). Nor does it measure speed.

**The result,** counted by a script over the engine's source just after the change:

- One type, the dispatcher, has `impl` blocks in three files. No other has them in more than one.
- There is no cycle of imports between the engine's top-level modules, and no owner imports another.

A plain miss can be followed through ten files, which [architecture.md](../docs/architecture.md#one-miss) lists. That leaves out the leaves that it
only calls, such as the vCPU's slot and the encoding of messages.

**The words changed too.** The engine had some sixty words of its own, such as seat, attic and usher, and four of them meant more than one thing. A reader could not
look any of them up. [The index](README.md#old-words) has the old ones beside the field's.
