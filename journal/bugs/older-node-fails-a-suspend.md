# One node of an older release fails a `suspend` that worked

**Found by** a separate review of upgrades.

**How it showed.** A server that missed the upgrade comes back with its old release. It is no member, and the guest runs well without it. `suspend` saves the guest, and exits with 125 over that node's protocol. `resume`, `stop`, `recover-disk` and `cp` then refuse too, although they do without a node that is silent. Nothing is lost.

**Cause.** From reading: once no node has the guest, a survey fails at any address that answers in another protocol, even one that is in no view.

**Fix.** Another protocol is an error only at a member of the last known view, or if no view is known. Elsewhere it counts as silence. A survey keeps all such answers, where it kept the last.

**Cost.** None.

**Test.** `tests/defects/released/older-node-fails-a-suspend`, and `another_protocol_is_an_error_at_a_member_and_silence_elsewhere`.
