# A client that detached left zeros in a script's log

**How it showed.** As in [killed-client-leaves-a-hole](killed-client-leaves-a-hole.md), but after a mere SIGHUP: in 4 of 100 hangups at the guest's full speed on tmpfs, and in about one of 500 on ext4.

**Cause.** The process's exit ended the thread that was filling a reserved place. An exit after an error or a forced stop could do so too.

**Fix.** Before it exits, the process lets a write to a file end, and no other begin.

**Test.** `tests/defects/job/hangup-leaves-a-hole`.

**Cost.** An exit can wait for one write, and for 5 s at most.
