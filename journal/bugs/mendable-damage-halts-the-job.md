# Damage that could be mended halted the job

**Found by** a separate review of the operator's tools.

**How it showed.** Each of two replicas had one bad byte, in different blocks. A write that covered a part of both blocks was an I/O error, and the job was halted with 125.

**Cause.** A change that no copy had taken was an error at once, before the mends that its failures had set off.

**Fix.** Such a change waits if damage is in its way, and no disk is blamed meanwhile. It is an error once six tries in a row have met no new damage.

**Cost.** A write into a part of a block that is damaged everywhere fails about three seconds later. A replica's answer names the damage, which changes the protocol.

**Test.** `tests/defects/stored/mendable-damage-halts-the-job`, and `write_that_meets_other_damage_in_each_copy_waits_for_the_mends`.
