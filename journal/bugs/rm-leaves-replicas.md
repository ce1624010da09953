# `rm` exited 0 and forgot a run whose replicas it had not freed

**How it showed.** A run on a cluster had its disk kept, and its nodes were down. `rm` exited 0 with no word, and the replicas stayed on the servers with nothing to name them.

**Cause.** `rm` did not look at what came of its calls.

**Fix.** It first calls each node that kept a replica in the last view. If one cannot be reached, it frees nothing and exits with 125. With `--force` it goes on, and names those nodes.

**Test.** `run_is_not_forgotten_while_its_replicas_cannot_be_freed`.

**Cost.** If such a server is gone for good, `rm` needs `--force`. A node that had left the guest earlier, or that fails between the two calls, still keeps its copy with no word.
