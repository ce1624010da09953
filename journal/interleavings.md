# Checking the code in which threads meet

**Problem.** The simulator has one thread, so it never makes two workers race. Tests on real nodes do, but only by luck, and a lost wake-up
would show there as a short delay that the next tick hides. Nothing aimed at the stop-the-world lock, the vCPU slots, the run queues or the workers' sleep.

**Options.**

- *loom* tries every interleaving, and models weak memory. But one scheduling decision is dozens of atomic operations, and the stop-the-world lock has sixteen
  replicas, so we expected only cut-down copies to be within its reach. We did not try it.
- **shuttle** tries many random schedules, among them those of probabilistic concurrency testing. Chosen, because it can take the production files whole. Its memory is
  sequentially consistent, so it cannot tell that an ordering is too weak, or that a fence is missing.

The usual way to use either is a `cfg` flag that swaps the primitives, which would mean a second build of the engine in `make test`. Instead
`crates/checks/interleavings` includes the production files by path, and binds the names that they import to models. For that, the workers' sleep had to leave their
main loop for a file of its own, `sleepers.rs`. The loop itself is modelled, and is not the production one.

**Result.** The eight tests take under two seconds on a loaded machine, and found no defect. `seed-mistakes` makes 17 mistakes in the production source, one at a time. Each is
caught, and each test catches at least one. It is run by hand, since it edits the source.

**What failed.** The first model of the scheduler missed two of its four mistakes. Its workers were busy nearly all the time, so none came to steal a task just as its owner took
it, and none had to learn of a woken vCPU from `has_work` alone. Each of those is now set up on purpose.

**One race is left in.** A reader can pass the stop-the-world lock's flag just before a writer sets it, and take its replica just after the writer has looked for readers to hurry.
The writer then waits for one whole slice. We saw that in reading the code. It costs time only.
