# `resume` went on with an older replica

**Found by** a separate review of the operator's tools.

**How it showed.** Folders were copied over an earlier copy of themselves. The resumed guest read old blocks, and `--disk` got them with status 0.

**Cause.** A node adopted the first sealed copy that its folder listed.

**Fix.** A share records how far its node's copy had got. `Holdings::copy_of_share` takes only a copy of the share's writer that has got as far. Without one, the guest goes on without that member. A share that lies beside its own spent twin counts as spent.

**Cost.** The manifest has one more field. A share of format 1 or 2 has no stamp, so only its writer's name is compared.

**Test.** `tests/defects/stored/resume-adopts-an-older-replica`, `copy_from_before_the_suspension_is_not_resumed`, and [the search](../searching-the-proof.md).
