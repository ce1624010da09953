# A slab that came back from its second parity alone had wrong bytes

**How it showed.** In the simulator, `--faults promised --frames fickle-logs` at seed 324, once other changes had moved its timing. After a second loss, a page had a stale word. No real run is known to have met it, and 560f235c does not have it. Every commit from the mending of stripes up to this fix does.

**Cause.** A parity of one slab was taken for a mirror, which becomes its slab as it is. But since [stripes are mended](../mending.md), a slab keeps its coefficient when its neighbours leave. So the second parity of a lone slab can be
twice that slab, or more. It took a loss that left such a stripe, and then the loss of both the slab's home and its XOR before the stripe was made anew. Every byte of the slab was then wrong, and nothing said so.

**Fix.** The heir divides by the coefficient. That is a pass over the slab as the view is entered, which only this case makes.

**Test.** `only_slab_of_a_stripe_with_gaps_comes_back_from_its_second_parity` in `protection/tests/repair.rs`. The stores' other tests lose one node at a time, and stop at five.
