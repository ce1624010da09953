# When a closed pipe counts

A hangup, a scheduler and a shutdown signal a whole pipeline. A local command dies with its neighbours. A job lives on, so it took the death of
`zcat` for the end of its reads, and that of `tee` for a reader that wanted no more. Five reproducers showed it, three with a wrong answer and status 0.

A pipe does not say why it closed.

| Option | Outcome |
|---|---|
| Ask Linux how the writer exited. | Not built. The writer is not the client's child, may be one of many, and may be on another machine, behind ssh. |
| Look for a pending signal when the pipe closes. | Not built. It covers one `kill` of a group, but not signals that come one by one. |
| Hold the closing for as long as two signals may lie apart. | Every piped job would wait 10 s. |
| Pass it on at once, and doubt it afterwards. | A quick job has replaced the results by then. |
| Doubt every piped input after any signal. | A hangup after three days would refuse an input that ended in the first minute. |
| Hold it for 2 s, and doubt it for 10. | Chosen. |

The 2 s are those for which nodes and clients already wait for each other's SIGTERM. The closing goes through the same queue as the signals, and the
main thread lets it pass only while it holds none. That order is what makes the rule safe when the client is signalled first.

The time counts from the writer's closing, which `poll` shows at once, and not from the last read. So the hold overlaps with the input that is still on its way.
A pipe that had closed before the guest was loaded, as that of `echo` or a here-document has, is neither held nor doubted.

`exec` holds for 0.1 s only. Its command gets every signal at once, as a local one would, and no later client goes on with it.

## What it cannot tell

- A writer that is killed alone has ended, as it has for a local command. `set -o pipefail` shows that.
- So has one that dies over 10 s before the client's signal, or over 2 s before a SIGKILL.
- So has one that dies after the client has left, if the next client is given the same pipe.
- A job that finishes before any signal comes has succeeded, as it would locally.
