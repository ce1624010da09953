# `evict` does nothing for over half a minute if the other lost node has been started again

**Who found it.** A separate review of the clients' record found it.

**How it showed.** One of five nodes fell silent. The first in the view died too, and was started again at once, as systemd does. `spanvm evict` named the silent one, so both were
known to be gone. After 35 s the guest was still frozen, and `evict` said that it waited until every silent node was named. With another node restarted, the guest goes on at once. It breaks P21 and P169.

**Cause.** From reading: `maintenance::evict` tells only the first member that is not named and answers, and does not check who has that address. The new process is asking to join the run, so it says `Done`, but it is no member and does nothing.
That lasts until it gives up asking, after 20 rounds, most of which wait 2 s for the silent node (`lookout.rs`).

**Fix.** `evict` and `drain` ask a node who it is, on the same connection, before they give it an order.

**Cost.** One more round trip.

**Test.** `tests/defects/protection/evict-tells-a-new-life`.
