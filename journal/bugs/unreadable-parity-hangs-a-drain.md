# A disk that fails reads hangs a drain

**Who found it.** A separate review of the fixes to protection.

**How it showed.** One disk of six failed every read of its second parity. The drain of another node never ended.

**Cause.** Each move put new parity on that disk, and the scrub gave it up. The switch would then have lowered [the margin](../the-margin.md), so the same move was planned again.

**Fix.** Such a disk [rests](unreadable-parity-is-made-for-ever.md), and the move is planned without it.

**Cost.** The drain may begin its move more than once.

**Test.** `tests/defects/protection/unreadable-parity-hangs-a-drain`.
