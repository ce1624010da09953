# Testing a name in a shared folder that has been moved stops the client

**Open.** No answer is wrong, and `attach` goes on once the folder is back, or with `--pass-read-errors`.

**How it showed.** As for a folder that was [removed](bug-removed-folder-stops-client.md), which is mended unless it is on another file system than its share, or 32 others have been used since.

**Cause.** Two lookups of one name in a stale folder are one walk from the top, whose true answer is "no such file". Or they are two walks from a working folder, where the host would find the file.
The requests are the same.

**Weighed, and not built.** Allowing a third lookup, or answering with a stand-in for the file, gives the job a wrong answer in the second case. Letting the guest cache no folder costs a round trip for each part of every path.

**Test.** `tests/defects/job/moved-folder-stops-client`, an expected failure.
