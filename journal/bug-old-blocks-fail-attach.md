# After a power cut, `attach` asks for a log to be cut although nobody else wrote to it

**This bug is open.** It is [power-cut-inside-a-write](bug-power-cut-inside-a-write.md), which has the cause. Nothing is lost.

**How it showed.** In `old-blocks`, in [the seventh check](seventh-check.md) and [the eighth](eighth-check.md). With the state folder on the log's own disk, the power need not go inside a write. At b9d9b6c,
`attach` failed after each of three cuts that left old blocks in the log, and at 36f64a8 after four cuts of six.

**Test.** `tests/defects/job/old-blocks-fail-attach`, an expected failure. It really cuts the power of both.
