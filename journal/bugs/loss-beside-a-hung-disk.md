# Writes stood still for 25 s after a loss beside a hung disk

**How it showed.** A replica's node was killed while another node's disk hung. The new replica went to that node, and every write waited 24 s for it.

**Cause.** The primary waited twelve ticks of two seconds for a silent copy, and had no other copy to turn to.

**Fix.** With [three replicas](write-confirmed-on-one-node.md), the hung disk is under a sealed copy or under the new one. A new replica, or in the view after a loss any, that holds a change up for three ticks of half a
second, and has answered nothing in that view, is [given up](full-disk-then-one-loss.md) if another has answered, and is good. At first a full disk's answer counted too, so a slow disk beside it was given up though it was the only hope of a second copy. At other times only its own node can call a disk hung, so slow disks are left alone.
A node calls its disk mended only while its thread is answering: at first it did so after 5 s of a hang, got the replica back, and held writes up for another 4 to 5 s.

**Test.** `tests/defects/stalls/loss-beside-a-hung-disk`; `replica_that_hung_before_a_loss_is_given_up_without_its_own_word` and `slow_new_replica_is_not_given_up_on_the_word_of_a_full_one` in the disks' simulator.

**Cost.** A disk that is very slow just after a loss may be filled again for nothing. In the script both faults now strike replicas, so writes also wait for a fill, and go on after about 2.9 s; with large disks
that takes as long as the fill. A hung disk under the replica that would inherit the devices was [a bug of its own](devices-move-to-a-hung-disk.md).
