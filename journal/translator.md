# The translator

> **Later.** The last two ideas under "What is left" were built. [Run-ahead](run-ahead.md) was kept, and
> [split pages](split-pages.md) were not. The lookup, the groups and jumps between pages were
> [redone](faster-translation.md), which left nine registers in the map.

## The problem

Every instruction of an assembly runs through the emulated CPU, and the interpreter took 6 times as long as the translator
now does on a small `idba_ud` job. The translator must also keep what the cluster relies on: exact misses, quick answers to
`attention`, and code that is as coherent as data.

## The design

The alternatives in this section were weighed by argument. Only the chosen ones were built.

- **One slow path.** Whatever is unusual (a TLB miss, a NaN, a divisor of 0, most CSRs) is found before anything has changed,
  and an *errand* has the interpreter run that instruction. So every trap and miss is the oracle's own. Errands are rare
  enough: 3 million in 36 billion instructions of `idba_ud`, 5 million in 31 billion of ABySS, 6 million in 16 billion of Minia.
- **A fixed map of ten registers**, not an allocation for each region. Any block can then jump to any other, so a page is
  translated a region at a time without translating anything twice, and calls cost no shuffling.
- **Code that works at any virtual address.** Linux puts `libc` somewhere new in every process. The price is one word in the
  context, stored at each jump between pages.
- **No patching.** A jump to another page looks the page up in the TLB, and the offset in that page's entries. So fences,
  ASIDs, privilege and forgetting a page all work with nothing to unlink. The price is 12 host instructions a jump.
- **Sealing, not `fence.i`.** The architecture would let translations last until a `fence.i`. But Linux sends one to every hart
  whenever a new page is first mapped as code, and each would have to check all its code again. Instead a node runs code only from
  pages that it holds for reading, and gives such a page up before it asks to write it. That is about 15 lines in `holdings.rs`.
  A page that comes back is compared with the translator's copy, so an eviction or a new view costs no translation.
- **Windows** in front of the TLB ([software-tlb.md](software-tlb.md)) make a lookup 8 host instructions, for any alignment.

## How it was measured

The host is a shared virtual machine with no performance counters, and it was busy. One binary took 33 s and then 51 s for the
same job. Taking the least of five runs did not help: it made three of the variants below look faster without their technique.

What worked was to run all variants **at once on one core**, so that they share its noise, and to add up the processor time
inside `Translator::run`. Two copies of one variant then differ by 1 to 4%, and a few outliers suggest up to 10%. They also share
its caches, which makes cold code look dearer than it is.

## What each technique gained

Milliseconds, with one thing changed at a time. One vCPU boots Linux and assembles a 650 KB file of reads. The boot is in every column.

| Variant | boot | idba | abyss | minia | Verdict |
|---|---|---|---|---|---|
| As built, twice (hot after 24 visits) | 570, 595 | 2082, 2099 | 2991, 3114 | 2995, 2917 | |
| No guest register in a host register | 642 | 2476 | 3225 | 3447 | gains 6 to 18% |
| Atomics by errand | 574 | 2996 | 3571 | 3204 | gains up to 43% |
| No code for an instruction across two pages | 526 | 2036 | 3357 | 3156 | gains 7 to 10% where a hot loop has one |
| No groups of accesses | 679 | 2192 | 3041 | 3126 | gains about 5%, and 17% of the boot |
| Returns as plain jumps | 641 | 2078 | 2971 | 3152 | 0 to 10% |
| No fused pairs | 538 | 2137 | 2990 | 2923 | **nothing** |
| Floating point by errand | 564 | 2022 | 3066 | 2944 | **nothing**: these jobs have almost none |
| CSRs by errand | 529 | 2116 | 2930 | 3005 | **nothing** |
| No conditional moves (first form) | 612 | 2026 | 2929 | 2877 | **nothing** here, but see below |
| Groups of 64 bytes, not 128 | 553 | 2037 | 3202 | 2845 | nothing |
| Groups of 256 bytes | 512 | 2049 | 2969 | 2928 | nothing |
| `t1` in a host register, not `a6` | 558 | 2027 | 3120 | 2984 | nothing |
| `attention` every 16,384 instructions, not 2,048 | 518 | 1962 | 3158 | 2843 | too little to pay for the delay |
| Hot at once | 490 | 1950 | 3299 | 2751 | |
| Hot after 6 visits | 493 | 2006 | 2965 | 2772 | chosen |
| Hot after 100 visits | 713 | 2212 | 3049 | 3145 | |

In another such run the interpreter took 1,149 ms for the boot against 695, and 11,926 for idba against 2,007.

**Conditional moves** first made ABySS *slower* on the 400 kb genome: 47.0 s against 36.8 s. The skipped instructions were taken
from the budget according to the condition. So the budget depended on a load that misses the cache, and so did the check at the
head of every later block. With the refund kept out of that register, it is 35.0 s against 38.7 s. Minia is the same either way
(22.5 s).

Three more changes went in together, and were timed only by the wall clock on a busy host, so their gain is not established: huge
pages for large TLBs, TLBs sized by the node's memory, and threads that touch the pool's huge pages ahead of need. With 20 vCPUs
on the 400 kb genome, ABySS took 12.1 s before the last two and 7.5 s after, and Minia 24.1 s and 18.4 s, in one run each.

## Where the time goes

A boot translates about 3,200 regions in 620 pages, into 6 MB of code, in 90 ms (hot after 24). An assembler spends 72 to 84% of
the node's time in translated code, at about 1,000 MIPS. Sorting samples by the host instruction before them:

| | abyss | minia |
|---|---|---|
| The guest's own loads | 36% | 41% |
| Loading the window's line | 11% | 8% |
| Finding a page's entry | 8% | 5% |

## Wrong guesses

- That the number of host instructions would decide the speed. These jobs wait for memory, so fusion and the choice of registers
  hardly show, while one needless dependency cost 28%.
- That translating is dear, so code should be interpreted for long first. Translating at once is about as fast as the best threshold.
- That an instruction across two pages is too rare to translate. ABySS has one in a hot loop.

## What is left

- The lookup adds about 8 cycles to every dependent load. Only the host's own MMU would remove them.
- Minia gains nothing from 20 vCPUs on the small genome. It spends more time in the guest's kernel than in its own code, while the
  host's workers are mostly idle. The cause has not been found.
- A fence for one ASID also drops the kernel's global pages.
- Line-by-line permissions fit as a page that no window shows, so that its accesses are errands. Run-ahead fits as a copy of the hart
  with a bus of its own. Neither is built.
