# Testing a name in a shared folder that has been moved stops the client

**Open.** No answer is wrong, and `attach` goes on once the folder is back, or with `--pass-read-errors`.

**How it showed.** As for a folder that was [removed](removed-folder-stops-client.md), which is mended unless it is on another file system than its share, or 32 others have been used since.

**Cause.** Two lookups of one name in a stale folder are one walk from the top, whose true answer is "no such file". Or they are two walks from a working folder, where the host would find the file.
The requests are the same.

**What was tried.** A lookup in a moved folder was answered through the descriptor that the client holds, if the name there was still a node that the guest knew. Its attributes were given as expired, so
that the next request was the first to be refused. A second form did so only for a thread with no refusal pending on another path. These are from one run each, with the folder moved just before the last step.

| The job | On the host | As it is | First form | Second form |
|---|---|---|---|---|
| Tests a name that it has tested before, as the script does | absent | stops | absent | absent |
| Tests a name that it has read before | absent | stops | **present** | **present** |
| Tests a name in its working folder, which is the moved one | present | stops | stops | stops |
| Reads `a/b/x` from that working folder | reads it | stops | **gets "Stale file handle"** | stops |

Neither was kept, although the script passes. A file that has been opened keeps its attributes for the sake of `fstat`, so the second row turns a loud stop into an old answer, for up to the ten seconds that a change may take to show.
Leaving such files out would mend only names that the job has never opened, at the price of one more rule.

**Weighed, and not built.** Allowing a third lookup gives the job a wrong answer in the second case. Refusing the first with `ECHILD` would have Linux walk once more, but not if it has already left its lockless walk for that reason, and the job would then get that error.
Letting the guest cache no folder costs a round trip for each part of every path.

**Test.** `tests/defects/job/moved-folder-stops-client`, an expected failure.
