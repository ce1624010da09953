# A link to a container's own mount below `/tmp` gives an empty folder

**This bug is open.** A separate review of the second fixes to containers, shares and replicas found it.

**How it showed.** A command mounted a tmpfs at `/tmp/work`, and linked it into `/job/out`. `--out` got the bare mount point, with status 0.

**Cause.** The mount ends with the command, and `/tmp` counts as the guest's.

**Fix.** None was tried. The runner would have to learn of a command's mounts, or keep them.

**Test.** `tests/defects/programs/link-to-a-mount-in-tmp-is-empty`, an expected failure.
