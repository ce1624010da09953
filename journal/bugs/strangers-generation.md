# Another user's generation was believed

**Found by** a separate review of outside formats and the guards.

**How it showed.** Beside a `--disk` in a public folder, another user made `.FILE.generation` first. `resume` then called the run left behind, and advised `rm`.

**Cause.** The file was opened with no look at its owner.

**Fix.** `trusted::open` passes over links, pipes, and files that belong neither to the user nor to the folder's owner. A new generation can be written only by its owner.

**Cost.** Such a run has no generation beside its disk, and keeps the other three.

**Test.** `tests/defects/security/strangers-generation`.
