# `resume` took a replica from before the suspension

**Found by** a separate review of the operator's tools.

**How it showed.** A folder had its share beside a replica of the right name, which had been copied while the guest ran. The guest read old blocks.

**Cause.** `resume` compared no stamps.

**Fix.** That of [the older replica](resume-adopts-an-older-replica.md).

**Cost.** A share of format 1 or 2 has no stamp, and is still open to this.

**Test.** `tests/defects/stored/resume-takes-a-replica-from-before`.
