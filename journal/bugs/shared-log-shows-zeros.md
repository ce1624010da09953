# A log that a client shares with other programs can show zeros

**Ended** by the rule that output and input are [exact, or refused](../append-only.md). The rest describes the design before that.

**How it showed.** Beside a program that added a byte to the same open file every millisecond, a reader that followed the log got zeros for 258 of 412 MB, at the guest's full speed. The file itself was right.
After a kill inside a write, the zeros stay until [`attach` fills them](killed-client-leaves-a-hole.md). It cannot do that if the log has been moved, or if the kill came before the ledger knew the place:
once in 100 kills, beside a writer that never paused. Nor does it if a full disk stopped the write and the rest goes elsewhere, or if two clients were killed inside their writes and the file ends before the place does.

**Cause.** [A place is reserved before it is filled](shared-position-loses-lines.md), and another program can write beyond it meanwhile. Before that, the programs wrote over each other with no fault at all, which was worse.

**Fix.** None. Only a plain `write` takes a place and fills it in one step, but it leaves no record of itself, and does not say where it went. We built that, with a sync whenever the place was in doubt, and killed the client 100 times for each row.

| After each kill | Reserved places | Plain `write` |
|---|---|---|
| A script adds a word, and the rest goes to a new file | exact | exact |
| The log is moved away, and nobody else writes | exact | 15 faults in the stream |
| Another program writes every millisecond | exact, but a follower sees zeros | exact |
| Another program writes without a pause | exact, but for one hole | 44 faults in the stream |

To turn to a plain `write` only once sharing is seen would mend the third row, and still have the fourth. A stream that is wrong with status 0 is worse than zeros beside a whole one.

**Test.** `tests/defects/job/shared-log-shows-zeros`.
