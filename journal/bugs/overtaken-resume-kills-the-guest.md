# A `resume` from a copy of the state folder killed the guest that another had just resumed

**How it showed.** Two `resume`s ran at once, from copies of one folder. One judged the snapshot and was held up, while the other resumed the guest, which spent the snapshot. The first then told the nodes to leave the guest,
and found no snapshot to load. The guest was lost.

**Cause.** A node left its guest for any client that said that the guest lived in a snapshot, however long ago the client had looked.

**Fix.** The request names the snapshot and the last view that the client knows. A node refuses it if it is in a later view, or if its guest has spent that snapshot or is running on from it. `resume` then exits with 125, and
has changed nothing. The same guards a client that settles a suspension late.

**Test.** `resume_that_was_overtaken_by_one_from_a_copy_leaves_the_guest_running`.

**Cost.** The protocol changed. `suspend --config` asks the nodes once more, which takes 5 s if one is silent.
