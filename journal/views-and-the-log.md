# Commits and views on Raft

## The library

`raft` 0.7 is a state machine with no thread or clock, which the simulator needs. `openraft` is asynchronous, and was not
tried. Reading the source showed one random draw, the election timeout, and hash maps with a fixed hasher. So its range is
set to one value, followers are never ticked, and voters stand in turn by age. A test hashes every message of a run with an
election, a failover and a join, and gets the same hash twice.

Its messages are carried in our own serde form, so its protobuf parser, which has an advisory, reads no peer's bytes.
The library does trust the numbers in a message: a node that holds the cluster's key and lies can stop another.

## The log carries commands, not views

A view is 2 KB for 10 nodes and up to 153 KB for 256. The log says only "evict this node from view 4", and every node works
the next view out for itself. The reason is not the size: the command is then judged where it stands in the log, by the same
code on every node. A commit from a view that has ended, or an eviction that is no longer safe, is simply void. With the
check on a commit's view taken out, all three tests of random faults fail within their first 100 seeds, so it is no
theoretical case.

It also saves entries. A whole commit starts the quiesce, and the quiesced commit *is* the planned view, so nothing can be
committed in between.

A commit takes four hops from the last staged report: report, append, answer, commit. On 100 µs links, with two epochs in
flight, a test requires 3,900 commits in a simulated second, of the 4,000 that those hops and the engine's marker allow.

Entries are forgotten only once every node has them. That is cheap, since a commit needs every member anyway: under 10
entries are kept in that test. And no member can ever skip a commit or a view by way of a snapshot.

## A joiner that dies

By the plain rule, failover needs protection. But take two survivors of three, and a joiner that dies just after it is taken
in: the guest would freeze for good over a node that holds nothing. So a member that came after the last commit can always be
spared. Without that rule, a test that kills the joiner at each 20 ms of its join hangs at the twelfth step.

## A rule that no test needs yet

The leader proposes no commit until the right members vote, so that "protected" also means that the log would survive a
loss. With the rule taken out, the tests of moves and of random faults still pass, and so does one written to catch it,
which cuts a node off at the instant that protection is reported. Presumably the change of voters always wins the race
with the first commit there. The rule stays, because nothing else makes it win.
Since then `leader_proposes_no_commit_until_the_right_members_vote` builds the losing side by hand, and fails without the rule.

## Two tests that were wrong

- The test of 64 and 256 nodes waited for protection with epochs of 1,000 s, and the model engine cut only by its timer. The
  model now also cuts when its seeding ends. The test is unchanged.
- The test of a crash during a drain expected every drain to finish. Its three remaining nodes needed 516 MiB and had 512, so
  the drain was rightly called off. That workload now requires exactly that outcome, with the reason in the status, and a
  second one with more room requires the drain to finish.

Beyond the 300 seeds that always run, 1,000 more passed: 29,082 views and 5,873 evictions.
