# A stranger's unreadable message undid an epoch

**Found by** a separate review of the fixes to stored data and placement.

**How it showed.** A node of an older build with the same protocol number froze a guest.

**Cause.** Every message that could not be decoded [ended the receiver's view](../one-placement.md), whoever had sent it. The third such refusal in a row freezes the guest.

**Fix.** The protocol's number was raised. And such a message ends a view only if it comes from a member or an applicant, since nobody else has a part in an epoch.
A node is admitted only once every member answers it, so no member takes a node of the next view for a stranger.

**Cost.** None.

**Test.** `an_unreadable_message_ends_the_view_unless_it_is_a_strangers`, in the engine.
