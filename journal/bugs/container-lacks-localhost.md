# `localhost` did not resolve in a container

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** `getent ahosts localhost` failed.

**Cause.** Images expect their runtime to supply `/etc/hosts`.

**Fix.** The guest's is mounted there.

**Cost.** An image's own entries are hidden, as they are by Docker and Apptainer.

**Test.** `tests/defects/programs/container-lacks-localhost`.
