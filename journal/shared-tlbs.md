# TLBs that vCPUs share

> **Later.** Sharing now conforms to the specification, and the argument below about what Linux can see was wrong: see
> [conforming-tlbs.md](conforming-tlbs.md). A window now has a fixed number of lines: see [faster-translation.md](faster-translation.md).

**Problem.** With 20 vCPUs on 3 cores and no other node, 48% of idba's time was outside translated code, nearly all of it filling TLBs. Each page was looked up by each of twenty TLBs, and on a gathered node
also forgotten by each.

**A pool of TLBs.** A vCPU borrows one for a slice, preferably the one that its worker had last, if that was for the same `satp`. So a program has as many as there are cores.

- *One log of fences for the node* was the first design, and was wrong on paper. A vCPU that enters an address space in the middle of a slice would see another's entry, whose fence did not name it.
- *So fences go with the vCPU,* and a TLB catches up with a vCPU's before it is lent. A write to `satp` ends the slice, and a vCPU's first entry into a space counts as a fence of it.
- One remote fence then emptied each TLB once for each vCPU that it named: up to 440 flushes a second. With a serial number on it there are about 50.

This is slightly weaker than the specification. A vCPU that *returns* to a space can see an entry that another made while it was away, until it is itself fenced. A kernel could notice only by skipping the fence
for a hart that has run that space, on the ground that the mapping is younger than its last visit. Linux fences every hart that has ever run it.

**The heaps of threads collide.** Sharing left 35% outside translated code. glibc puts each thread's heap at a multiple of 64 MiB, and the window that translated code looks in is indexed by the low bits of the address, over
128 MiB. So twenty heaps shared two places. A hash in the lookup would cost every access. Instead a window may now have 32 times as many lines as there are entries, and an empty line is all zeros, so that
only the parts in use take memory. That left 21%. One vCPU on the short idba went from 46.8 s to 42.0 s, run side by side once.

Clearing such a window by mapping a new one cost thousands of the host's page faults a second. It is cleared by way of the table.
