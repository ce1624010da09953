# A guest that has grown keeps one parity

**This bug is open.** A separate review of protection and membership found it.

**How it showed.** It began without room for a second parity, and got none when nodes joined.

**Cause.** From reading: the number of parities is fixed when the guest starts.

**Fix.** None was tried. That number is in the stored shape.

**Test.** `tests/defects/protection/grown-guest-keeps-one-parity`, an expected failure.
