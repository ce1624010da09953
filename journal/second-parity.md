# A second parity

**Problem.** After a loss, output was unprotected until the repair ended, and two servers on one power strip lost the job.

**What was built.** A stripe may have RAID 6's Q beside its XOR. Homes send both holders the same deltas, and Q's holder multiplies.

| Question | Options | Choice |
|---|---|---|
| A stripe loses a part | Replace that part in place; or make new stripes, and keep a spare parity until they are whole | New stripes. A stripe as wide as the cluster has no node for a replacement, and one path serves all widths. Mirrors pay for it: two copies are filled where one would do. |
| Two slabs of a stripe are lost | One node gathers all equations and sends the other its slab; or each holder solves for its own | Each its own, in the parity's frames. The XOR's holder answers with the sum of the two lost pages, which leaves Q with one unknown. |
| The field's arithmetic | `reed-solomon-erasure`; or our own | Our own, in 60 lines. The crate seeks maintainers, and took 105 ns for a random word where a prototype of ours took 61. |
| Two of three or four nodes die | Let the operator force the log on; or freeze | Freeze, and refuse `--second-parity` below five nodes. A forced log could miss a commit whose output has left. |

**What the checks found.** The simulator's first runs with full folders showed output leaving unprotected. A view's new parity was given up, its next commit counted as whole,
and that dropped the spare parities after output had been let go. Output now waits again when parity is given up. A hub also took the RAM that the second parity needed, so that
1,536 GiB had none on thirteen servers. A hub now gives way.

**Why it is off by default.** Q cannot go to disk yet, so 1,536 GiB on ten servers has no room for it. Output that waits for protection with no deadline breaks the five-second pause
after a second loss. And the checks of real clusters still expect a second loss to freeze the guest.
