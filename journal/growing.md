# Growing a running guest

**The problem.** A server that joined gave the guest no memory and no vCPUs. So a job that neared its limit on the sixth day had to start again.

## Where the new size lives

Only the last was built.

| Option | |
|---|---|
| `Shape` is the most, and all of its slabs are placed at the start | Nothing changes in the nodes, but they must have room for the most from the first day. That is no growth. |
| `Shape` is the most, and `View` has the present size, as a separate review proposed | Every count of load, every even share and every stripe must then tell present slabs from absent ones. The stored view needs a new field. |
| **`Shape` itself grows, in a planned view** | The engine builds all its tables anew in each view, so only the home store had to learn anything: a parity is blank in the view that adds its slabs. No stored type changes. |

The new stripes are *seeded* from the start, since zeros add up to zeros. Filling them like other new stripes would leave slabs without parity for a while, and a loss then could not be survived.
Such a view takes nobody in, because a joiner would not know which slabs are new.

The redo log takes the new columns as logged, as it does at power-on. At first it swept them, and the simulator found the gap: a power cut that also took one folder could not be recovered from meanwhile.

A guest that began with room to spare has mirrors, and cannot reach its full size beside them. So it grows by the largest step that fits, the planner makes wider stripes, and it grows again. A request is first tried
to its end on a copy of the planner, as a drain is, so a refusal changes nothing. For the same reason a guest that may grow gets a second parity in RAM only if its largest size would.

A guest without protection has one view. It is placed at its most, and only the offer waits.

## Telling the guest

The node with the devices offers whatever its view has, as the view starts. The review wanted a commit first. None is needed: no later view has less, and a recovery from redo logs goes back to a view and a board of one commit.

| Option | |
|---|---|
| A balloon that starts inflated | Linux would write records for all of the most memory at boot, and the nodes would need room for those. |
| virtio-mem with a bitmap of blocks | 98 KB for 1.5 TB, in every checkpoint. |
| **virtio-mem, whose plugged part is always the start of its region** | One number. Linux plugs from the bottom, and any other request may be refused. |

Linux tells nobody when it has the memory. So `resize` ends with a visit, in which the runner waits for `MemTotal` and brings CPUs online. Its answer is output, and so proves a commit.

vCPUs exist from the boot, and `maxcpus=` keeps the spare ones off. The device tree then lists the CPUs of all NUMA nodes in turn, or the first ones would all be on one server.

## Saved devices

The plan was to give `Board` a version first. It turned out to need no new field: the device is a new variant at the end of `Occupant`, whose position is its version, and old snapshots read as before.

A separate review checked that for later releases. The devices outside `Occupant`, and the vCPUs, have no variant to add. But a checkpoint is only ever read behind a share's manifest, which has the writer's protocol,
or behind a segment's header, which has the log's format. So a release that changes one can tell which layout follows, and a field in `Board` would say nothing more. What was missing was a guard: no guest in `tests/formats` has a share or
added memory, so a change to those two devices failed no test but the protocol's. A test in `virtio/mod.rs` now holds their saved bytes.

## What it costs

- Every guest's kernel has memory hotplug: about 0.5 MiB of page tables, and a sysfs entry for each 128 MiB. The boot of 1.5 TB has not been timed with it.
- Linux takes added memory only from a boundary of 128 MiB, and the nodes count the gap before it.
- RISC-V's virtio-mem cannot name a NUMA node. All added memory is in the first, while its slabs are dealt to all servers. After a growth, slabs no longer return to the owner of their NUMA node.

**Tests.** `tests/defects/results/guest-grows-through-kills` and `power/grown-guest-outlives-a-cut` use the new memory on real nodes. `growth.rs` in the membership's tests crashes a node at each moment of a growth,
and in the simulator's it mixes growth with every fault. The simulated guest leaves the new pages blank.
