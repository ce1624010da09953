# A share's link to an input dangled

**Found by** a separate review of the first fixes to containers and results.

**How it showed.** The job could not read it.

**Cause.** The first fix for links that climb out of a share knew only of other shares.

**Fix.** The server is told of the inputs too.

**Cost.** A run that an earlier build began has no record of their places: see [upgrade-breaks-a-shared-link](upgrade-breaks-a-shared-link.md).

**Test.** `tests/defects/results/shared-link-misses-an-input`.
