# A restarted node needed twice the room for its replica

**How it showed.** With more room on every server than `spanvm plan` asked for, two survived losses left the guest unprotected for good.

**Cause.** A stale copy was kept until its successor was sealed.

**Fix.** A fill records its view, which shows the old copy to be stale, and then removes that copy before it looks at the room. The record stays. Any member also frees a stale copy as soon as
it hears of a view with two sealed ones, since a disk that is quite full cannot even take the record. It leaves one that a current snapshot needs, even if the share cannot be read just then.

**Test.** `tests/defects/cluster/stale-replica-blocks-protection`; in the `disk` crate, `restarted_node_drops_its_stale_copy_for_the_new_one_and_no_write_completes_before_that_is_sealed`,
`copy_that_is_given_up_stays_beside_a_share_that_cannot_be_read` and `full_replica_is_replaced_and_freed_and_the_guest_sees_no_error`.

**Cost.** If every current copy is lost during the fill, the old one is no longer there to be read by hand. Recovery refused it before too.
