# The work that CI refused

CI refused the speed work that followed f15e914. Commit d2fd8cd6 has all of it, and **5f010564 reverts** all but its bug fixes, their tests and its journal.

| Reverted | Its entries, which describe d2fd8cd6 |
|---|---|
| Chunks as the default with a hub, and two rules of steering that were deleted | [assemblers-on-chunks](assemblers-on-chunks.md), [chunks](chunks.md) |
| A hub in tighter clusters, and interleaved memory there | [tighter-hub](tighter-hub.md) |
| Loads from compressed pages | [packing](packing.md#loads-in-place) |
| The load that fills the full size | [whole-size](whole-size.md) |
| The rewritten manual and list of promises | [narrowed-promises](narrowed-promises.md), [early-figures](early-figures.md) |
| More scenarios for the simulator and the outside check | |

So chunks are off. What stays is [six fixes](bugs/last-review-of-answers.md), the gate's wait for a second good replica, the scripts of open bugs, the twins in `tests/defects/defaults`, and [the wait for a scout](reach.md).
