# A killed client left zeros in a log for good

**How it showed.** A client was killed inside a write, as in `{ spanvm run …; echo killed; } >log`, and the script's line came after a hole. That was so in 15 of 100 kills at the guest's full speed, with 21 MB of zeros in all.
`attach` filled the hole only if it was given that file. SIGXFSZ, under `ulimit -f`, did the same every time.

**Cause.** [A place is reserved before it is filled](shared-position-loses-lines.md), and another program can write beyond it meanwhile.

**Fix.** The next client fills the hole from [the copy of the last write](line-that-begins-alike.md), wherever it sends the rest. It does so only if the place was reserved, lies inside the file, and has nothing but zeros left.
In 100 kills, 17 left a hole, and none of those outlived `attach`. [Until then the zeros can be seen](shared-log-shows-zeros.md).

**Test.** `tests/defects/job/killed-client-leaves-a-hole`. `reserved-place-is-filled` shows that nothing else is written.

**Cost.** `attach` can write to a log that it was not given. The copy has one more byte.
