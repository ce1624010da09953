# One full folder keeps a tight guest from making any parity

**This bug is open.** It was found by a separate review of plans, room and parities.

**How it showed.** A guest all but filled the RAM of ten nodes, and one disk was full. No parity was made after a loss. After the next, `survives` stayed 0,
although each other folder had room for nearly the whole guest. `status` advised freeing disk on each node, and named none. If that disk is dead, one loss is enough.

**Cause.** From reading: `Striper::width` gives a tight guest the widest stripes, which need a part on every member. No narrower ones are tried, and a failover makes parity only if all of it fits.

**Fix.** None was tried.

**Test.** `tests/defects/protection/one-full-folder-leaves-no-parity`, an expected failure.
