# A layer with a sparse file or a global header was called damaged

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** The job ended with 125.

**Cause.** Debian's umoci knows neither kind of entry.

**Fix.** If umoci fails, each layer is held against its digest, which also names a damaged one. Sound ones are packed again by tar, and applied.

**Cost.** Such an image is unpacked three times. One that also has a hard link into a lower layer is still refused.

**Test.** `tests/defects/programs/sparse-layer-refused`.
