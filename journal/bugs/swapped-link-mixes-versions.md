# A swapped folder with another link passed for a copy

**Found by** a separate review of the second fixes to containers, shares and replicas.

**How it showed.** A job got files of two releases, with status 0.

**Cause.** Links' targets were not compared.

**Fix.** They are.

**Cost.** None.

**Test.** `tests/defects/connectors/swapped-link-mixes-versions`.
