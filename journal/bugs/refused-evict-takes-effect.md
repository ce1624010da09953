# An `evict` that was refused takes effect later

**Who found it.** A separate review of partitions and large clusters found it.

**How it showed.** Two of six nodes were silent, and `evict` named them while a third paused for a few seconds. It exited with 125, since "the guest cannot go on without its silent nodes".
When the third woke, both were evicted all the same. `docs/operating.md` says that a refused `evict` changes nothing, and that the guest's memory is then gone, so an operator would stop a guest
that can go on. Among 128 nodes on a busy host it showed by itself, after two kills.

**Cause.** `maintenance::evict` gives up as soon as its nodes are in `awaited`, which any third silence brings about. The `Command::Gone` that it has had logged by then stays until the next commit.

**Fix.** It refuses only if the nodes that it names are all that are silent. Otherwise it waits, and says that every silent node must be named.

**Cost.** An `evict` that names only some of the dead waits, where it was refused.

**Test.** `tests/defects/protection/refused-evict-takes-effect`.
