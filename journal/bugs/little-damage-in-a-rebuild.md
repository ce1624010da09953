# One damaged page of a spill file lost the guest during a rebuild

**How it showed.** A node was killed, and 256 KiB of the others' spill files were overwritten. The first node to read one of those pages stopped, and the guest was lost. One flipped bit did the same, even in a frame that was free or still in RAM.
One unreadable sector froze the guest for good.

**Cause.** A stripe has one parity, which the dead node had used up, so nothing could give the page back. A frame that was freed while in RAM was written out, and checked when it was next used, although its content no longer mattered.

**Fix.** The pager keeps the XOR of each *group* of 1,024 pages in RAM. A page joins it as it leaves RAM, and is taken out as it comes back. A page that is damaged or unreadable is worked out from the rest of its group, and counts only if it matches its checksum.
A group has every 64th page, so any 64 neighbouring pages, which is 256 KiB, can be mended. This needs no other node, and so covers slabs, parity, undo and copies alike. The scrub mends too, so damage does not add up.
A node no longer stops for what it has mended, nor for a free frame that it uses again.

A separate review found that this could give the guest wrong bytes. A free frame that could not be read stayed in its group's XOR, and only the checksum stood between that and the guest.
But a CRC is linear: two lost pages that each end with their own CRC-32 change none. Such a group was at first marked as having no parity. [The checksum is now a hash](crc-passes-an-old-block.md), which refuses what it yields, so the mark has gone.
`parity_that_has_lost_free_frames_is_not_trusted` passes without the mark, and fails if the CRC is put back.

**Test.** `tests/defects/cluster/little-damage-in-a-rebuild`, where the guest finds its memory unchanged after 192 damaged pages. In `memory`: `damage_to_one_page_of_each_group_is_mended_again_and_again`, `scrub_mends_damage_before_it_adds_up`,
`one_page_that_cannot_be_read_is_worked_out`, `parity_that_has_lost_free_frames_is_not_trusted` and `damage_to_frames_that_were_freed_in_ram_harms_nothing`. The older tests of a pool that must stop now damage two pages of one group.

**Cost.** Four bytes of RAM for each page of the file, and at least 256 KiB. One XOR as a page comes or goes, and one read when a free frame in the file is used again. That was not timed.
To mend a page takes up to 1,023 reads. No format has changed.

**Limits.** Two damaged pages in one group are [still a second loss](damaged-spill-in-a-rebuild.md). A free frame in the file counts as one of them, since it stays in the XOR until it is used again.
So the scrub mends free frames too, and for two in one group it stops a node that the guest can spare (`scrub_treats_a_free_frame_like_any_other`). To pass them over would leave that group unable to mend any page in a rebuild.
A group mends nothing more once a free frame could be neither read nor worked out as it was used again. The scrub passes over 640 KiB that the host refuses to read, and leaves those pages to their next use.
