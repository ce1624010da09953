# A disk write passes a closed gate

**Who found it.** A separate review of the design.

**How it showed.** A guest with one parity was repaired, and its output waited, but its writes completed. After a second loss the disk had records that no surviving state had made.

**Cause.** The gate held only streams and frames, and opened for a guest that had halted.

**Fix.** It holds writes, the confirmation of input and the halt too. A client's claim passes, and so does a halt for failed disks. Input up to the commit that a view starts from counts as confirmed, since the last view may have said so.

**Cost.** With no parity to spare, writes wait for the repair, with the reads behind them, and so does a job's end.

**Test.** `tests/defects/protection/write-passes-a-closed-gate`.
