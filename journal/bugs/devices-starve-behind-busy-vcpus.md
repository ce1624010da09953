# The devices starved behind busy vCPUs while pages were far

**How it showed.** The toy's litmus tests in user mode stood still for good, in one short run of fourteen. A vCPU waited for its console write, and both vCPUs of the devices' node were running.

**Cause.** While pages are far, a worker *minds* the vCPU that it ran last. One that gave its vCPU up for the queue's sake put it with its own minder, and then looked there before the queue.
If every worker did so, and no vCPU ever waited, the devices never had a turn. Under Linux a tick's miss gives them one.

**Fix.** The devices get their turn before a minded vCPU.
