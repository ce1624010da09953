# An `attach` that comes at once takes a dying pipe for ended

**This bug is open.** A separate review of the second fixes to containers, shares and replicas found it.

**How it showed.** The client got a hangup, and its writer got one 3 s later. An `attach` on the same pipe had begun by then, and exited 0 with half of the input.

**Cause.** It found the pipe open, and forgot the doubt.

**Fix.** None was tried. The doubt could last for ten seconds after the signal, which would also refuse input that ends well in that time.

**Test.** `tests/defects/results/prompt-attach-takes-a-cut-pipe`, an expected failure.
