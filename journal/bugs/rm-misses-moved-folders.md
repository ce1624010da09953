# `rm` could not free replicas whose folders had moved

**Found by** a separate review of the changes to the operator's tools.

**How it showed.** The nodes had new addresses. `cp --config` found the kept disk, but `rm --config` refused, and with `--force` it freed nothing.

**Cause.** `rm` took no addresses from that file, and looked for each replica only where it had last been.

**Fix.** It takes them as `cp` does. A replica counts as reached if any node that answers holds it.

**Cost.** One more question to each node.

**Test.** `tests/defects/stored/rm-misses-moved-folders`.
