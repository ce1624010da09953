# A pair outlives either member

**The problem.** [A guest on two nodes spoke](bugs/stdout-on-two-nodes.md), and lost what it had shown with either node. Yet each node mirrors the other, and with two voters every commit is in both logs.

**The rule.** On a warrant, the survivor removes the other voter with no majority, and commits its whole log. The guest stays frozen until an applicant is ready, which comes in with the failover's view.
The survivor refuses unless its log, read to the end, leaves it all of the last commit.

At first it refused too if that log had a third member or voter, which I took for a gap of two round trips. The simulator hit it within 50 seeds, since a cut link holds it open.
Now a third member with no vote takes the newcomer's place. If the log gives it a vote, the other two may have gone on, so the warrant only makes that vote count at once, and a majority decides.

**Who decides.** Each side of a partition sees just what a survivor sees, so no rule on the nodes can choose one. Only the first option was built.

| Option | Verdict |
|---|---|
| The state folder keeps the last warrant, under a lock. | Chosen. A run has one such folder. `evict --config` is refused for a pair. A copy of the folder is a second judge: see below. |
| A new process at the other's address is the proof. | Sound alone, but a dead server's address may never return. Beside `evict` it is unsound: one side goes on and dies, and the stale side then sees it replaced. |
| The survivor suspends alone. | Both sides could, so it needs a judge too, and `resume` would have to do without the second witness that spends a snapshot. |
| The gate closes on two nodes. | Every loss of one in three would be an outage. |

A warrant that never arrived must not bar the other side for ever, nor work later. So it names an epoch, and is void once the survivor has logged a later commit. Any later commit of the pair proves that.

A view of one member was rejected: backups, stripes and the planner all assume two. With the joiner in it, the view looks like that after the loss of one in three.

**Copies of the folder.** [The run's witnesses keep the warrant too](bugs/copied-folder-splits-a-pair.md), so all of one user's copies on one machine are one judge. No rule can do that for two machines.
Take a copy on machine M, which reaches node B and neither node A nor the first machine. In one history those two have burnt. In the other they are cut off, and the first machine has let A go on.
M and B have received the same messages in both. So a rule that lets B go on in the first history splits the second, and a rule that does not loses the guest whenever the client's machine is lost with a node.
To let only the original folder judge is a rule of the second kind. It would also end a guest whose folder was merely moved to another disk, and a clone of the whole machine would pass it. So it was not built.

**The search.** `exhaustive::pair` plays the production `Membership` and `Warrant`. It splits the network after every message of two commits, and of a third node's join, and tries every sequence of up to five moves by the operator,
or four in a join. Messages arrive in the order in which they were sent. Three planted bugs each let both sides go on.
