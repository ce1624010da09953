# An early hangup leaves a detached job with no client

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** A hangup comes while `run --detach` loads. It exits with 129, and the guest runs on. Nothing reaches the logs or `--out` until somebody attaches.

**Cause.** From reading: `wait_for_outcome` returns `Detached` after such a hangup, and only `HandedOver` starts the client in the background.

**Fix.** `run --detach` starts that client also when it leaves for a hangup, while the guest loads or boots. It costs nothing.

**Test.** `tests/defects/results/early-hangup-strands-a-detached-job`.
