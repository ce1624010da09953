# The client of a lost guest waited for a server that stayed off

**How it showed.** Three of four servers came back after a loss of power. `status` said that the guest was lost, and the client said that it might be frozen.

**Cause.** The client wanted a new node at every address, or the word of a frozen member. `status` does without one.

**Fix.** The client also ends the run if all members but one are dead, their folders rule a move out, and no node has had a part in the guest for 10 s.
Two silent members are still too many, since the guest may have shrunk to them.

**Test.** `tests/defects/cluster/client-waits-for-a-server-that-stays-off`.

**Cost.** None.
