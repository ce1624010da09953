# A flipped bit in a seal shortened the disk

**Found by** a separate review of the operator's tools.

**How it showed.** One digit of a size changed in one `seal.json`. At an ordinary end `--disk` went from 67,108,864 to 27,108,864 bytes, with status 0, and all replicas were freed.

**Cause.** A seal had no checksum, and an image could be longer than its seal said.

**Fix.** A seal has a checksum, and one that fails it is no seal. Those of formats 1 and 2 have none, so an image must also be exactly as long as its seal says.
A live replica writes a damaged seal again, as it does a removed one.

**Cost.** The seal is read after each change. A replica whose seal is damaged at rest is of no use, even if the field did not matter. Records of views still have no checksum.

**Test.** `tests/defects/stored/flipped-seal-shortens-the-disk`, `no_flipped_bit_gives_another_seal`, `seal_without_a_checksum_must_agree_with_its_image` and
`seal_that_is_damaged_in_use_is_written_again`.
