# A log that a client shares with other programs can show zeros

**This bug is open.** No output is lost.

**How it showed.** A client was killed inside a write, as in `{ spanvm run …; echo killed; } >log`, and the script's line came after a hole. That was so in 13 of 100 kills at the guest's full speed.
`attach` fills the hole if it is given that file, and otherwise the zeros stay. With three clients on one open file, `tail -f` showed zeros in one run of three, although the file was right.
A client that detaches can exit inside a write too: a separate review saw one hole in about 480 hangups at full speed, and `attach` filled it.

**Cause.** [A place is reserved before it is filled](bug-shared-position-loses-lines.md), and another program can write beyond it meanwhile. Before that, the programs wrote over each other with no fault at all, which was worse.

**Fix.** None. Only a plain `write` takes a place and fills it in one step. That does not say where it went if others share the position, which in the like case of `>>` repeated 35 MB in 100 kills, and it
leaves no record of itself if the client is killed. `>>` has no holes.

**Test.** `tests/defects/job/killed-client-leaves-a-hole`, an expected failure.
