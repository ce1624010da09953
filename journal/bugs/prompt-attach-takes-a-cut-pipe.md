# An `attach` that comes at once takes a dying pipe for ended

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** The client got a hangup, and its writer got one 3 s later. An `attach` on the same pipe had begun by then, and exited 0 with half of the input.

**Cause.** It found the pipe open, and forgot the doubt.

**Fix.** The doubt has the time of its signal. A client that finds the pipe open within ten seconds of that keeps it, and exits with 125 if the pipe closes in that time. The job has then had all of the bytes, and not the end.

**Cost.** Input that ends well in those seconds needs `attach --new-stdin </dev/null` too.

**Test.** `tests/defects/results/prompt-attach-takes-a-cut-pipe`.
