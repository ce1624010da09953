# Damage to the second parity ends nodes at a suspension

**Who found it.** A separate review of the operator's tools.

**How it showed.** A few bits changed in that file on three of five nodes. `suspend` made all three exit, and the guest was lost.

**Cause.** A snapshot read the logs as a rebuild does, for which damage is the end.

**Fix.** [A scrub](dead-parity-disk-goes-unnoticed.md) finds most damage sooner. A log that a snapshot cannot read is given up, which ends the held view. The guest is held again once that parity has been made anew, or has no room.

**Cost.** Such a suspension takes one repair longer, and the guest runs meanwhile.

**Test.** `tests/defects/protection/damaged-second-parity-kills-at-suspend`.
