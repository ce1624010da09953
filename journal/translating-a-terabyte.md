# Translating a terabyte

**The problem.** abyss with a filter of 24 GiB took 6.5 times as long on one node as with 192 MiB. A TLB's entries cover 4 KiB and reach 4 GiB at most, so
nearly every access left translated code, took its shard's lock and searched three hash maps.

Far lines had three limits of their own, which we found by reading. The leaves reached 1 TiB, and the user's table has 1.2. Each TLB walked once for each 2 MiB
after every wide fence. And once a TLB had seen 32 GiB of superpages, a fence of any one page ended all of its translations.

**The limit.** A random access costs the host one miss of its caches: about 320 ns alone on this machine while it was busy, and 25 ns with a dozen in flight. Any table with
an item for each page adds a second miss unless it fits a cache, and every instruction of a lookup leaves room for fewer accesses in flight.

## Options for frames

| | For 24 GiB | |
|---|---|---|
| Larger TLBs | 1.1 GB for each core | Not built. Each core would fill its own. |
| One entry for 2 MiB of *contiguous* frames | 100 KB for each core | Not built. It has no second miss, but a home's frames are allocated as they are touched, and shed when blank. It needs reservations in the pool, which break when memory is short, and a bitmap of rights anyway. It would do nothing for copies. |
| **A leaf for 2 MiB, and one flat table of frames for the node** | 24 MiB for the node | Chosen. It works wherever the frames are, and revoking a page is still one store and a wait. |

An entry has four bytes, which is 0.1% of a page. The table counts its pieces of 2 MiB, and stops at 1/256 of the budget, because the scattered copies of a huge guest could
otherwise fill 1.5 GB on a small node.

The price is that nobody knows which TLBs have used an entry, so revoking such a page stops all wide TLBs. That is why only a program's huge pages go there, and copies only while the pool is roomy.

## Options for leaves

| | |
|---|---|
| More items of 16 bytes | 9.6 MB for each TLB at 1.2 TB, and still 600,000 walks after each wide fence. |
| Reading the guest's own page table in translated code | Not built. It is the smallest, since all cores share it. But a translation would be lost whenever another node wrote that page table, and could change between an LR and its SC. |
| **Items of four bytes, filled a gigabyte at a time** | Chosen: 2.4 MB. The test's 1,200 GiB take 6,002 walks and fills, where they took one for each of 614,400 superpages. |

A fill copies translations that nobody has asked for. The specification allows that, but the rule for [shared TLBs](conforming-tlbs.md) must then take a whole row back. The planted bug `foreign-row` shows that it does.
The far path was not timed.

## Figures

A C program with a thread on each of four vCPUs and four cores goes through a table at random. The machine was busy with other work, and each figure is one run, in nanoseconds for an access.

| 8 GiB | Independent loads | Dependent loads | Atomic additions | A scan, for each word |
|---|---|---|---|---|
| The host | 25 | 336 | 40 | 1.0 |
| Before | 2,519 | 2,750 | 2,536 | 3.9 |
| After | 150 | 515 | 194 | 4.4 |

With three vCPUs, in an earlier run, the loads took 23 ns on the host, 1,196 before and 163 after. In a profile of the loads about 60% of the time is the data's own miss, and a tenth each
goes to the table of frames, the window's tag and the samples. So what stands between this and the host is mostly that 5 accesses are in flight, and not 13: a lookup is some 45 instructions.

abyss with `-b 192M` on the short reads, with four vCPUs, took 9.2 and 8.9 s before, and 8.5 and 10.5 s after, turn about and under the second rule below. With `-b 8G` it took 44 s: 10 for zeroing the filter, and about 20 for first touches.

On all of *E. coli*, with eight vCPUs on eight cores, it took 37.5 s with `-b 192M` and 115.7 s with `-b 24G`, in one run each. **That is 3.1 times, against a bar of 2.5,** which is for twenty vCPUs. The contigs' lengths
agreed to one byte. That run was not profiled. By the rates above, about 30 s of the difference is zeroing, and about 7 s is first touches.

With twenty vCPUs on 32 quiet cores, and with [drafts](extents.md) on, `spanvm-bench size --figure local` gave 83.1 s over 36.3, which is **2.29 and meets the bar.** That is one run with checked contigs, before the last two changes to TLBs and spinners.

## What went wrong

- **Becoming wide too soon.** The first rule was that a table of 32,768 entries had been replaced once. Any sweep did that. The second counted 131,072 scattered misses, which a table of 256 MiB reaches just before it would have grown. Its
  loads then took 70 ns, against 45 through a window. With 262,144 they take 37 and 40.
- **A table that could not grow never counted its misses,** so the smallest nodes would never have become wide. A directed test found that.
- **We guessed that the window's tags,** which lie in small pages of the host, cost much. With 64 times fewer rows the loads took 143 ns, against 106, so that was not it.

Two small changes were not timed alone. A cut now leaves a written page in the windows for reading. `Frame::is_blank` copies the page, since its loop was 28% of a thread that zeroed a table.

## What is left

- A TLB stays wide. A later program with a table of some hundred MiB gets its rows only by the samples, and meanwhile pays those 70 ns.
- First touches are most of a short job with a large table: about 7 µs a page in the host's kernel, and 2 µs in the shard, for the page's grant. Granting an extent at once would remove the second.
- With protection, each page that an epoch writes costs a copy for its undo. A large table that is written at random is bound by that, and not by translation.
- A table in the guest's small pages gains nothing.
