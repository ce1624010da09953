# Ten machines of eight cores

**The question.** Do a boot, the zeroing of abyss's filter, a fill and the loss of a machine meet the full size's rates, for their size, on ten machines with 64 vCPUs and 200 GiB? If so, 64 machines are worth trying.
One machine cannot answer that. Its nodes share one disk, one supply of new memory and 32 cores, and their links have no limit. What limits a fill there is the guest's kernel, whose misses cost a real round trip elsewhere.
The second run asked the same of lending and staggered stripes, which only links with a limit can judge.

The machines are VMs of 8 cores and 32 GiB, with `--node-memory 26G` and two parities. The client has an eleventh. Links are tunnels on the machines' own cores, with a round trip of up to 2 ms. We take them to carry 176 MiB/s, as
such links did earlier, though a repair moved 260 a machine. Processors differ between machines and runs, and some VMs lost up to 60% of their time to their host. Every figure is one run. The guest printed ten lines a second throughout.

## Where the time went

| Phase | Measured | The bar, for this size | The limit, and how it is counted | The vCPUs' time |
|---|---|---|---|---|
| Boot, gathered, before the boot's own steering | 24, 35, 36, 37, 41 and 88 s | | About 12 s: what is not page records | Up to 70% waiting for pages, for 8 to 25 s, while one link carried all the records |
| `abyss-bloom-dbg -b 100G` zeroes its filter | 62.5 s, or 0.63 s/GiB | 0.6 | 0.3 s/GiB | One thread, 95% running: 70% in `memset` and its drafts, and 18% in skipped clears |
| It loads the filter with 64 threads | **25 to 38 MIPS for 45 s,** when it was stopped | | | 78% waiting for the spread kernel's pages: the idle balancer's, `jiffies_lock`, and two page tables' locks |
| `ballast 100` fills, for its first 65 s | **369 MiB/s** | 320, which is 2 GiB/s on 64 | 880: ten links, each byte sent twice | 80% waiting for credit, and so for commits; 6% for the kernel's pages; 3% for others; 6% for a core; 4% running |
| The lender is destroyed in `ballast 24` | **No output for 2.9 s,** and 2.8 in an earlier run | 5 | 0.8, to notice | Two parities again after 50 s, in which the fill went on at 190 MiB/s. Every word was then right. |

**The fill has no tail while it lasts:** each machine wrote 35 to 38 MiB/s. A machine used 27% of its cores, tunnels included, and the lender 53%. Disks wrote under 6 MiB/s, since the second parity stayed in the host's cache.
In `ballast 24`, half of the threads had finished after about 87 s and the last after 94. The last ones seem to be those whose vCPU and memory the loss had parted.

The machines waited, for commits that wait for the busiest link. [fills.md](fills.md) has each step from 165 MiB/s, and what is left.

## What went wrong

- **abyss's output was silent for 5.1 and 9.0 s, with no fault.** On such links a spread kernel of 64 busy vCPUs does not work. That run was before vCPUs on a vast table were lent behind slow links.
- **The gathered node gave up its second parity in two of the first four boots,** and new views made it again. Its disk was idle, and its writer was over 2 s behind. We believe that it had all homes' page records in one stripe, whose sparse deltas it
  multiplied byte by byte. Both have been changed, and it did not happen in the two boots since, which proves little.

## With the boot's steering, and lending on a vast table

A third run asked whether those two changes cure the boot and abyss's loading on such links. Its round trips were up to 3 ms.

| Phase | Measured | The vCPUs' time |
|---|---|---|
| Boot | 35.7 s, with no lockup and no parity given up | For 17 s the page records were written where they live, but at 100 MiB/s in all. About 15 vCPUs waited for the kernel's pages, and the rest were idle. |
| `-b 40G` is zeroed | 31 s, or 0.78 s/GiB | One thread, 80% running |
| Loading | 175 to 300 MIPS for 20 s, and then **15 to 25,** until it was stopped | After 10 s of lending the vCPUs were gathered. Behind a slow link they then fetched the filter by the page, 7,000 a second at 7.6 ms each, and 70% of their time went on that. |

No output was silent for 2 s. With `nohz_full=1-63`, in a guest of 48 GiB, the loading ended in the same state, at 24 to 30 MIPS.

## The answer

The fill and the loss meet their bars for this size, and zeroing misses its own by 5 to 30%. The boot takes 36 s, where the bar for seven times the memory is 120. **The main job does not:** on links of 1 to 3 ms its table is not used by the line. So 64 machines
are worth trying for the fill, the boot and a loss, and not yet for abyss.
