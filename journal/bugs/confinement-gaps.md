# A confined node could listen, map its own files as code, and have another process killed

**How it showed.** A library that stood in for an attacker did the first two. A changed `node.json` made `stop` kill a bystander.

**Cause.** The filter allowed `listen`, which binds a port by itself. It allowed any file to be mapped as code, for the loader of the next life, and Landlock does not govern mappings. The client believed the id in `node.json`.

**Fix.** A node lengthens its listener's queue before it confines itself, and `listen` is refused. The client kills the process that `/proc/locks` names as the holder of the folder's lock.
Files can be mapped as code only from the ten lowest descriptors. A node fills those before it opens anything, and the filter lets none be closed or replaced, so only the loader ever has them.

A node could also execute itself anew with `LD_PRELOAD`, or run the loader on a file of its folder. A filter cannot read the arguments of `execve`, but it can compare their addresses. So each life begins by laying out the program,
the command line and the environment of the next at fixed addresses, and seals that memory with `mseal`. The filter allows `execve` with those addresses only. A node's settings are in that environment, so it can no longer choose those either.

**What remains.** Before Linux 6.10 that memory is only read-only, and an attacker can undo that. On any kernel, one who has the whole process can write code as the translator does. That code is as confined as the node.

**Other cures** were weighed, and not built. Static linking loses the host's name services. A `noexec` mount needs a namespace, which many servers refuse to users. Landlock cannot tell the loader's reads from the node's. A process that starts each life would change the node's id.

**Test.** `tests/defects/security/confinement-gaps`, and `crates/base/confinement/tests/confined.rs`. `next_life_cannot_be_made_to_load_a_file_of_its_own` there fails without the filter's rule, and without the seal.
On a host that lacks `mseal` it tries only the filter. `expected_failure_next_life_…` beside it shows the gap on every host, by refusing that call.

**Cost.** Twelve more descriptors and three small mappings in each node. `close` now runs the filter, which was not measured. A node in a namespace of process ids that the client cannot see is not killed.
