# Another user's `run.json` hung a recovery

**Found by** a separate review of outside formats and the guards.

**How it showed.** `--from` read `run.json` above each folder. A stranger's pipe there hung it, and a sparse file filled its memory.

**Cause.** The file was read whole, whoever had made it.

**Fix.** It is opened by `trusted::open`, and at most 64 MiB are read.

**Cost.** None.

**Test.** `tests/defects/security/strangers-record-blocks-recovery`.
