# A result is missing, because its writer looked like a daemon for as long as it was watched

**How it showed.** With `--grace 4`, `(for _ in {1..60}; do sleep 1; done; echo x >out/late) &>/dev/null &` exits 0 without that result.

**Cause.** It is what is left of [the late opener](late-opener-killed.md). The same holds for a process that has left COMMAND's
session and takes more than 10 s, and for one that listens on a socket until after the grace. None of them holds the output or a kept file,
or has lately changed one.

**Tried.** For any bound on the wait, there is such a loop that makes the same system calls as `while sleep 1; do :; done` until after it.
So the runner must treat both alike, and has three choices.

- *Wait for both.* Then a daemon hangs the run.
- *Fail both.* This was built: whatever is awake when the grace ends gives 125. It was run on 28 jobs with a late writer, and on 21 right jobs
  that have `--out` or `--disk` and leave something harmless. No late writer was then lost in silence, where 3 are now. But 13 of the
  right jobs failed, where 5 do now. The other 8 had redirected the output of `top -b`, a resource monitor, a loop under `nohup` or a server
  with a timer, even under `setsid`. No way was left to leave such a daemon behind. It was undone.
- *Pass both*, as at `a5f9634`. Run locally, the command also exits 0 before the file is there, and no reader of its output waits for that file.

**Fix.** [The runner no longer guesses](../whole-answers.md). What outlasts the grace gives 125, and `--kill-leftovers` says that it does not matter.

**Test.** `tests/defects/job/looping-opener-killed`.
