# Devices that can stop at any access

## The problem

Any page that a device touches may be on another node, and the page that it had a moment ago may be gone. One disk
request touches the available ring, the descriptors, a header, up to a thousand pages of data, the status byte and the
used ring. The vCPUs write several of those pages all the time. And the board is saved at every epoch, wherever it has
got to.

## Options

- **`virtio-queue`, with memory that blocks.** Not tried. It consumes a request when a
  page is missing. A blocked thread also holds state that no checkpoint can see.
- **Start a request again after a miss**, as a vCPU does with an instruction. Not tried. It needs all of a request's
  pages at once, which nothing promises, so it can livelock.
- **Keep every access as progress.** Chosen. A chain is used up as it is copied, so what is left of it is the place to
  resume. Even a 16-byte descriptor and an 8-byte used entry remember how many bytes are done, since both can straddle
  pages.

Each direction of each queue is a task with its own turn of 256 accesses. The board can report only one miss, so the
tasks that missed take turns at it. With the first always reported, a page that never came held up every other device,
and `page_that_never_comes_holds_up_no_other_queue` fails.

## What we measured

- A 4 MiB write takes 1,029 accesses: five for the ring and the header, and one per page.
- The tests run each exchange with 0%, 20%, 50%, 80% and 100% of accesses missing, where a fetched page serves exactly
  one access. In all but the first, the board is serialized and restored after every step.
- Linux 6.12 on 4 vCPUs, with half of all accesses missing and 4,824 restores at random moments, wrote 30 MiB to its
  disk, read it back and sent it through a port with the same checksum, and lost none of six pings.
- An idle `advance` costs 0.2 µs. A change to the PLIC looks at every context: 0.6 µs at 384 vCPUs, 4.5 µs at 4,096.

| Board | Checkpoint | Serialize | Restore |
|---|---|---|---|
| 4 vCPUs, idle | 408 B | 2 µs | 3 µs |
| 384 vCPUs, idle | 1.5 KB | 5 µs | 6 µs |
| 4,096 vCPUs, idle | 13 KB | 39 µs | 51 µs |
| 384 vCPUs, 4 MiB in its streams | 4.2 MB | 131 µs | 132 µs |
| For comparison, 4 MiB in a `VecDeque<u8>` | | 5,192 µs | 5,715 µs |

These are medians of 51 with postcard, on a busy machine. The last row is why every buffer is serialized as bytes.

## What went wrong

- **We enforced the specification's ring alignment.** The toy kernel's transmit descriptors were 8-byte aligned, so its
  network card asked for a reset and the guest waited for ever. The code needs only its indices aligned, so that is all
  that it now checks.
- **All 63 tests passed on their first run, which proved little.** Of six bugs put in on purpose they caught four. They
  missed a driver that offers the same chain again and again while the disk has it, and one disk not being woken when the
  other frees their shared room. Both have tests now.

## Left for later

Every notification and every interrupt is a trip to the node with the devices. The devices honour the driver's
`NO_INTERRUPT` flag, but offer no `EVENT_IDX` and never ask not to be notified. Either would save trips at the price of
more writes to ring pages, and neither has been measured.
