# `top` and `metrics` called a guest lost when every call was refused

**How it showed.** `spanvm_lost` was 1 for a cluster that a firewall could have hidden, while `status` said `frozen`.

**Cause.** The watcher noted a refused call as no node at all. It also showed any error of its own, such as a key that could not be read, as `stopped`.

**Fix.** It weighs refusals by the same code as `status`. Its own error shows as `frozen`, with the reason.

**Test.** `metrics_of_a_cluster_tell_a_lost_guest_from_one_that_ended`, which used to expect the wrong answer. It now expects `frozen` until new nodes answer, and `lost` then.

**Cost.** The death of a whole cluster raises the alert for `frozen`. See also [lost-hidden-by-its-client](lost-hidden-by-its-client.md).

That takes back a sentence of the documents at 648de4d: `spanvm_lost` was to be 1 whenever every node has died. No promise in [the list](../../tests/promises/list.md) says so, and P52 says that silence is no proof.
A dead node's server and a firewall refuse a call with the same packet, so no client can tell them apart, and a false `lost` tells the user to give up a guest that is well. An alert on `frozen` fires in both cases.
A local run is still `lost` at once, since its processes can be seen.
