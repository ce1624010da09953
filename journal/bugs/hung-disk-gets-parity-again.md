# A hung disk gets the second parity again and again

**Who found it.** A separate review of the clients' record under faults.

**How it showed.** One disk of seven hung, and 380 views followed in 25 s.

**Cause.** The file already had its blocks, and a folder with nothing to write can be synced while its disk hangs. So the claim was met each time.

**Fix.** A node reports no room, and meets no claim, while its writer is stuck. The parity then [goes to the other folders](joiner-costs-the-second-parity.md).

**Cost.** The other folders hold more. A first version went on reporting no room for 5 s after the hang. Two losses in that time then found no room for parity, which opens the gate.

**Test.** `tests/defects/protection/hung-disk-gets-parity-again`.
