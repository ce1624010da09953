# A client that is killed in the middle of a write

Offsets make each byte count once between the guest and the client. The last hop, from the client to its own stdout, has no
offsets. The client must write, and record that it wrote, and SIGKILL can come between the two.

It is tempting to call that window microseconds wide. It is not: a kill that arrives at any time during the `write` takes effect
when the call returns, with the bytes out and the record not made. We killed the client 200 times at random, while a guest printed
25 MB/s to a file, and attached a new one each time.

| How the client passes output on | Result of 200 kills |
|---|---|
| `write`, then store the offset in a shared mapping | 22 repeated a write; 1.3 MB too many in 414 MB |
| `sendfile`, with its offset argument pointing into that mapping | none repeated; 440 MB |
| announce the write, `write`, and let the next client read it back | the file was exact; 402 MB |

Recording first would only turn repeats into losses. `sendfile` works because the kernel stores the new offset before the call
returns, so there is no second step. It ran at the same 25 MB/s, which is what the guest could print.

We first shipped only `sendfile`, and documented that `>>` was inexact, since a file opened for appending refuses it. But `>>` is
just how a person would continue a job's output, and the first row is what they would have got. Reopening the file without
`O_APPEND` would have allowed `sendfile`, and could overwrite another program's lines in a shared log. Hence the third row. A
terminal can do neither, and may show one write twice.

Two traps were seen by reasoning:

- A pipe keeps references to the pages that `sendfile` gave it. Punching holes in one spool file could zero part of a large page
  that the reader has yet to see. Each piece has its own `memfd`.
- `sendfile` does not lock the target's position, so with `2>&1` two threads could write over each other. They take turns. Another
  *process* that writes through the same open file [did, until places were reserved](bugs/shared-position-loses-lines.md).

Input has the mirror problem: bytes that were read and not yet spooled die with the client. `splice` from a pipe, and `sendfile`
from a file, move them in one step, and the spool's length is the record.

## What ends a guest

At first any error in the client stopped the nodes. Then a full disk under `--out`, in the last second of a job of days, would have
thrown its results away. Now such an error leaves the guest waiting for `spanvm attach`, and so does [every other](old-folders.md#what-may-end-a-guest).
