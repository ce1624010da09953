# A guest that thawed during a recovery gave a disk that never was

**Found by** a separate review of the operator's tools.

**How it showed.** A frozen guest went on while `recover-disk --state --to` copied its disk. The status was 0, with write 176 in the last block and write 11 in the first.

**Cause.** The guest's state and the stamps were read only before the copy.

**Fix.** After a copy has been read, its stamp must still be the one by which it was chosen. Otherwise the recovery ends with 125, and leaves its target as it was.
That holds too for a copy that gives only damaged blocks, and for `spanvm cp`. Under one stamp a reader meets at most one unconfirmed change, as after a loss of power.

**Cost.** One more request for each copy that is read. The refusal comes only after the whole read.

**Test.** `tests/defects/stored/thaw-smears-a-recovered-disk`, and `recovery_takes_no_block_from_a_copy_that_has_gone_on`.
