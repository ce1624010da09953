# The gate opens where parity or a second replica has no room

**Who found it.** The outside check, and a separate review of the design.

**How it showed.** After a loss on small folders, 231 lines left in 10.9 s while `survives` was 0.

**Cause.** The gate opened on purpose wherever no repair was under way, so that a finished job would exit. One late claim, or two disks that were called bad for a moment, was enough.

**Fix.** On three nodes or more, the gate is open only while the guest is protected. The client says to add a node or free some disk, and either opens it.
The guest can be suspended meanwhile. It cannot be told to end, so `stop` and a first signal cut its power once it has waited for 15 s, as they do for a frozen guest.
A first version also held writes where memory was protected and no two disks were good. `cluster/removed-folders-lose-the-disk` then waited for ever, since only a write finds that disks have failed.
Such writes now pass, and still complete only with two copies.

**Cost.** Such a guest [stands still](../stopping-at-the-gate.md) until somebody acts, unless it has `--unprotected-output`. A node's dials have a new field.

**Test.** In `tests/defects/protection`: `gate-opens-without-room`, `suspend-without-room` and `stop-without-room`. The simulator's judge of output no longer excuses a want of room.
Three scripts in `cluster`, and the simulator, let such a guest finish. They now give it room first. A fourth must write while parity has none, and now has `--unprotected-output`. Membership's test that output does not wait for bad disks now asserts that it does.
