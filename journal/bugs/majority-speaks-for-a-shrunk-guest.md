# `stop` could end a run whose guest had shrunk to two nodes that it could not reach

**How it showed.** The client last knew five members. New nodes answered at three addresses, and calls to two were refused. `status` said that the guest was lost, and `stop` recorded the run as ended. Those two could have been running it.

**Cause.** A majority of the last view that the client knew was taken for proof. But each later view needs only a majority of the one before it.

**Fix.** The word of all addresses but one is needed, since a protected guest has at least two members. Two members in the newest view, or one that has heard of the end, suffice as before.
Two of the nodes must also [know of the guest](moved-guest-taken-for-lost.md). That rule does not replace this one, since a folder can be a view behind.

**Test.** `most_members_do_not_speak_for_two_that_the_guest_may_have_shrunk_to`.

**Cost.** With five or more nodes, of which two stay down after all have died, `status` says `frozen`, and ending the run takes `stop --force`. `status --config` says the same of a cluster with no guest and two servers down.
