# One full folder keeps a tight guest from making any parity

**Who found it.** A separate review of plans, room and parities.

**How it showed.** A guest all but filled the RAM of ten nodes, and one disk was full. No parity was made after a loss. After the next, `survives` stayed 0,
although each other folder had room for nearly the whole guest. `status` advised freeing disk on each node, and named none. If that disk is dead, one loss is enough.

**Cause.** From reading: `Striper::width` gives a tight guest the widest stripes, which need a part on every member. No narrower ones are tried, and a failover makes parity only if all of it fits.

**Fix.** As for [one-bad-disk-costs-the-second-parity](one-bad-disk-costs-the-second-parity.md). A failover tries such stripes too, if no others fit.
It took three members with room, and [now takes two](one-full-folder-stops-three-nodes.md).

**Test.** `tests/defects/protection/one-full-folder-leaves-no-parity`.

**Cost.** The other members spill more.
