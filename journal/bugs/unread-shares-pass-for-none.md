# Errors in reading the shares of a snapshot threw a suspended guest away

**How it showed.** The nodes had suspended a guest, and its state folder had not noted that. While two shares could not be read, `attach` and the next `run` took the guest for lost.

**Cause.** A share that the host refused to read counted as one that was never finished.

**Fix.** A folder's report has the error. The guest then counts as suspended, and `resume` names the error and says to try again. So it does if a node that may have a share is silent.

**Test.** `snapshot_outlives_errors_in_reading_its_shares`.

**Cost.** A new version of the protocol. If the errors last, it takes `spanvm stop` to give the guest up.
