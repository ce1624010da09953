# `cp` follows a container's link in the guest's root

**Found by** a separate review of pipes, signals and containers.

**How it showed.** A job linked `/work/latest` to its container's `/root`. `cp /container/work/latest` gave the guest's empty folder with status 0, from the running guest and from its kept disk.

**Cause.** `is_in_doubt` in the runner and `salvage` ask about the named path only if that lies below `/job`.

**Fix.** Both ask about any path that has a link in it. One without a link is the guest's. On a kept disk, the link may lead only into `/job`, `/tmp` or the top folder that was named.

**Cost.** Once a container has been used, `cp` refuses a few links that were the guest's own. Their targets can be named.

**Test.** `tests/defects/programs/cp-follows-a-containers-link`.
