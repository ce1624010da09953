# The scrub stopped a node just after another had died

**Who found it.** The logs of `cluster/damaged-spill-among-four`, which had been put down to [two losses among four](half-cannot-go-on.md).

**How it showed.** One of four nodes was killed, and another's spill file was overwritten. The second exited before anybody had missed the first, and the guest was lost, although it had two parities.

**Cause.** The scrub stops a node for damage that it cannot mend, if the guest is protected and no member is late. A member that has just died is not yet late. So the second loss was the node's own choice, and nothing had needed the page.

**Fix.** The scrub stops its node only once two more epochs have committed with that still true, which shows that every member outlived the find. It is the rule by which [a stuck parity is given up](parity-given-up-beside-a-loss.md).
The first loss now fails over alone. The rebuild then meets the damage, and the second parity covers that.

**Cost.** A node with such damage stays for up to two epochs longer, which is about 2 s.

**Test.** `tests/defects/cluster/scrub-stops-a-node-beside-a-loss`. `cluster/damaged-spill-among-four` failed in three runs of three before, and passed in 20 of 20 after, four to eight at a time on four cores.

**What is left.** That script stays an expected failure, since it races. A node whose guest or rebuild needs a damaged page still exits at once, and among four that loses the guest if the first node has not been dropped yet.
With one parity [nothing can give such a page back](damaged-spill-in-a-rebuild.md).
