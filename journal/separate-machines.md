# Ten separate machines

Until now every cluster had shared one kernel. This one was ten virtual machines of 2 cores and 8 GiB, and an eleventh for the client.
[early-scale](early-scale.md#separate-machines) has the shape and the results. No check found a wrong answer or a lost write. The five seconds were
broken twice, for different reasons.

## Linux paused for up to 6.8 s

The checker's Linux load, on 20 vCPUs, lost the node that they were gathered on five times. The pauses were 4.6, 6.8, 5.7, 6.2 and 5.2 s. The new view came
in under 2 s each time. `spanvm-verify` had passed on such links, but with five vCPUs.

The record showed that the guest had two speeds with no fault at all. In one, twenty vCPUs printed a line each within 10 ms. In the other, each line took
about 35 ms, under a mutex, and the median time for all vCPUs to answer a byte of input was 2.2 s.

- **A copy lost its right to be written after one idle epoch.** Once the guest was slow enough to leave a page alone for 150 ms, each write to it cost a round trip, which
  kept it that slow.
- **The node that took over started with nothing,** and fetched thousands of pages one after another.

We considered having the homes say what the dead node had held, from their old directories. They do not know what was used lately, and the pages of the dead node's own
slabs would be missing. So the gathered node tells its second, once a second, and keeps what it has written lately writable (`warmth.rs`). It does either only while its round trips take over
a millisecond, so that the main job on a fast link is as it was.

| | Pause after a power cut | After being cut off | Median answer |
|---|---|---|---|
| Before | 4.6 s | 6.8 s | 2.2 s |
| With both | 2.9 s | 3.0 s | 0.6 s |

That is one run each. The two changes were not measured apart, and the second row also has the smaller first epochs below.

It has a cost. A guest that streams through its memory has no working set, and each gathering then fetches some 26 MiB for nothing.

## The toy was silent for 5.6 s, and then crawled

While the toy wrote 64 GiB, the node with the devices was stopped. The view came after 1.5 s, and the first output 4 s later. A view began with a limit of 2,048 written pages and as many
seeds for each node, whatever the link. We believe that much of it met on one link, but did not trace that.

For the next 100 s the guest wrote 4 to 15 MiB/s, down from 70. Commits took about 250 ms, for the rebuild's sake. The limit halved after one of over 500 ms, and grew only after one of under
167 ms, so it could only fall.

Now a view starts at 512 of each, a limit that is used creeps up while commits take under 350 ms, and each shard starts to seed at another slab. The same fault in the same guest, with
less of its memory written, then gave a silence of 2.3 s and 9 to 30 MiB/s. The build had other changes to failover by then, such as the respite, so the gain is not all theirs.

## Wrong guesses

- **That the toy's 60 MiB/s was one parity holder's link.** Its vCPUs write in step, so few stripes are busy at once. But with 100 vCPUs in place of 20 the rate was the same. Under that load
  TCP's own round trips were 15 to 35 ms, and a commit took 300 ms with 2 MiB from each node. Without the imposed cap and delay the rate was 160 MiB/s. We did not find out more.
- **That the toy could be judged by its sealed lines.** Printing ten a second from every vCPU is most of what it then does on such a link.

## Not mended

With 20 vCPUs, steering gathered that streaming guest for up to half of the time, though it wrote about 55 MiB/s gathered and 80 spread.
