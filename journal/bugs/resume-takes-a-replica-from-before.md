# A resume took a replica from before the snapshot

**Found by** a separate review of the operator's tools.

**How it showed.** A folder was copied while the guest ran, and again after `suspend` with `cp -n`. The resumed guest read old blocks, and `--disk` got them with status 0.

**Cause.** A share did not say how far its copy had got, so an older copy of the right name passed.

**Fix.** That of [resume-adopts-an-older-replica](resume-adopts-an-older-replica.md): a share has its copy's stamp, and takes no copy that is behind it.

**Cost.** None beyond that fix's. A share of format 1 or 2 has no stamp.

**Test.** `tests/defects/stored/resume-takes-a-replica-from-before`.
