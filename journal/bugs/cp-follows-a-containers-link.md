# `cp` follows a container's link in the guest's root

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** A job linked `/work/latest` to its container's `/root`. `cp /container/work/latest` gave the guest's empty folder with status 0, from the running guest and from its kept disk.

**Cause.** `is_in_doubt` in the runner and `salvage` ask about the named path only if that lies below `/job`.

**Fix.** None was tried.

**Test.** `tests/defects/programs/cp-follows-a-containers-link`, an expected failure.
