# A detached job's output began with a file of the user's

**Found by** a separate review of the clients and connectors.

**How it showed.** The user had saved a run's output as `run/stdout.log`. `attach` gave it as the start of the next, detached job's output, with status 0.

**Cause.** The client appended to whatever had that name.

**Fix.** A detached run refuses a folder that has either log, before it records anything.

**Cost.** Such a file must be moved first.

**Test.** `tests/defects/results/detached-job-shows-an-older-log`.
