# What a touched page costs its home

**Problem.** A page that a home's own vCPUs had touched had an entry in two hash maps, the holdings and the directory, of about 40 bytes each
in tables that are between 44% and 88% full. That is 2 to 4.5% of the page by arithmetic, and a table that doubles stops its shard meanwhile.

**Options.**

1. *Forget idle home pages,* since both entries are soft state. Then an assembler that roams over 150 GB would park on most misses of its TLB.
   Not built.
2. *Arrays for every page.* A copy has no neighbours, and would cost a whole chunk. Not built.
3. *Arrays for the home's own pages, and hash maps for the rest.*

**Chosen: 3.** A holding shrank to 16 bytes: its position in the cache moved to the cache, and its set of TLBs has 32 bits, not 64. The
directory keeps one byte for a page that only the home holds. With 8 bytes for the frame and 8 for a mirror's, that is 0.84% by arithmetic, and
0.66% under stripes of 9+1.

**Measured: 1.42%, so the bar of 1% is missed.** That is the growth in resident memory outside the pool, from 6 GiB touched to 24 GiB, on three
nodes. A node also costs 162 MiB however little it holds, which makes 3.4% in all at that size. The likely rest is the TLBs, which grow with what
a vCPU touches, at 180 bytes an entry, up to 2 GiB a node. That was not confirmed. Bounding them by half a percent of the node's memory would be the
next thing to try, at a cost to the assemblers that would have to be measured.

**A wrong first measure.** Resident size less twice the touched memory gave 10.4% before the change. That counted the pool's frames for undo and
staging, and the lanes' buffers at their peak, which follow the speed of the link and not the size of the guest. So there is no figure for the old
maps by the present measure.

**Later: it was the TLBs, in two ways.** A sweep over memory made a table grow to its largest, though no size would have helped. A table of 32,768 entries or more now grows only for misses that the next
size would not have had, which it finds by sampling one page in 256. The figure was 1.40% after that, because the windows had meanwhile been rebuilt. By `pmap`, from 2 to 8 GiB on a node, the heap grew by 0.88%, the
windows by 0.58% and the tables' places by 0.09%: a window kept 24 bytes for every page that it had ever shown. It now gives its lines back after a sweep of 512 MiB.

That leaves 0.97% by arithmetic, which is no margin. **It has not been measured at the benchmark's size.** With 4 and 16 GiB the benchmark gave -0.02%, which cannot be: buffers that come and go are as large as the difference. They were still being given back 4 s after the fill, so it now waits for 12.
