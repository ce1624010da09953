# A share that was not mounted again looked empty

**Found by** a separate review of the clients and connectors.

**How it showed.** A resumed job found 0 of its 2 files, with status 0.

**Cause.** That of [swapped-folder-mixes-versions](swapped-folder-mixes-versions.md).

**Fix.** The same. The guest cannot look a share's top up anew, so the client stops with 125.

**Cost.** A share that was made anew, and lacks a name that the job last saw, takes `--pass-read-errors`.

**Test.** `tests/defects/connectors/unmounted-share-looks-empty`.
