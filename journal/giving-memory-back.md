# Why freed memory is not given back

**The problem.** Memory that the guest has freed still takes RAM, repair time and room in a snapshot. The plan was virtio's free page reporting, which must slow neither the boot nor the main job.

**It was not built.** This is from what we know of Linux's `page_reporting.c`, and nothing was measured.

| What Linux does | What that costs here |
|---|---|
| It reports all free memory once, as soon as the driver loads. | At full size that is 393,000 blocks. Each writes page records under its zone's lock, with interrupts off, and each of those writes is a miss. It would run beside the job's first minutes. |
| It takes 32 blocks, or up to 128 MiB, out of the allocator until the device answers. | To blank a block, its home must recall the pages, and stage zeros at the pace of commits. A guest with little to spare could run out of memory in that second. |
| It does not report a block again. | A device that answers at once while the guest is busy loses that block for good. |

| Option | |
|---|---|
| The device writes zeros as any device writes | Safe, but every freed page travels to the devices' node, and then to both parities. |
| [Each home blanks its extents](extents.md#giving-freed-memory-back-a-design-not-built) | Less traffic, and the same waits. |
| The runner binds the driver only while the guest is idle, and before a suspension | It meets both conditions, and is what we would build. A suspension would then wait for the guest, which it does not today. |
