# A result that holds its own copy

**Found by** a separate review of the clients and connectors.

**How it showed.** `--out` lay in a share, and a result linked to that share. Its copy showed up in what was being copied, until the client stopped with 125.

**Cause.** The runner did not know that a folder of a share was the one that it was filling.

**Fix.** The client tells it where shares show that folder. Such a link is left out, as one to a folder that holds it is. A `cp` of such a folder is refused, as `cp` on the host refuses it.

**Cost.** `cp --config` knows no shares, and a guest that an earlier release suspended has its old runner. Both behave as before.

**Test.** `tests/defects/results/result-holds-its-own-copy`.
