# A node that died between two disks' stamps left a copy that was refused

**Found by** CI, where three tests of `--disk` failed on a slower machine.

**How it showed.** A job with `--disk` on one node ended well, and `run` exited with 125: "another replica has had a later write". `recover-disk` did the same.

**Cause.** [A stamp on every disk](resume-takes-an-older-root-disk.md) is written one disk after another, and a job's end or a power cut can stop the node between two. The copy counted as far as its oldest disk, and its newest disk counted as another replica. Killing the node in the second disk's sync showed it every time.

**Fix.** A copy tells of a change only once all its disks do. What any of them calls confirmed still counts.

**Cost.** One disk of the only replica that is put back by exactly one change looks like this, and is taken unless a client saw that change. The same holds for [the whole folder](../searching-the-proof.md).

**Test.** `tests/defects/stored/death-between-two-stamps`.
