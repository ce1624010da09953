# A layer with no padding was refused

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** What `umoci insert` writes ended the job with 125.

**Cause.** GNU tar wants whole blocks.

**Fix.** umoci applies the layers: see [the design](../one-root.md#layers).

**Cost.** That of [damaged-layer-passes](damaged-layer-passes.md).

**Test.** `tests/defects/programs/unpadded-layer-refused`.
