# The end of a dead pipe overtook SIGTERM

**Found by** a separate review of the clients and connectors.

**How it showed.** A pipeline on a cluster got SIGTERM as a whole. COMMAND ended well on a part of its input, its result replaced the whole one in `--out`, and `run` exited 0.

**Cause.** The client held its signal for 2 s, and passed the pipe's end on at once. `exec` did the same, since its signal needs a new connection and its end of input does not.

**Fix.** [One rule](../closed-pipes.md) covers both sides of a pipeline. The thread that hears signals lets a pipe's end through, and only after any signal that it holds. `exec` waits until the guest has confirmed its signal.

**Cost.** `exec` passes a pipe's end on 0.1 s later. It exits with 125 if its signal cannot be delivered.

**Test.** `tests/defects/results/sigterm-cuts-piped-input`, and `pipelines::end_of_input_does_not_overtake_the_signal_of_an_exec`.
