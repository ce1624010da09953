# A mount on `/run` makes a kept disk forget its containers

**Found by** a separate review of the fixes to containers.

**How it showed.** A container linked its `/etc/os-release` into `/job/out`, and the job then mounted a tmpfs on `/run`. `cp` from the kept disk gave the file of the guest, with status 0. It breaks P162, and is a regression: the status was 125.
A job that keeps `/run/containers` on its `--disk` gets the same, and did so before.

**Cause.** `may_mean_a_containers_file` takes any failure to find `/run/containers/entered` for its absence, and a path through a [covered folder](kept-disk-empties-a-mounted-folder.md) now fails. In the second case that file is on the other disk, and `cover` does not mark its folder.

**Fix.** Only a note that is surely absent means that no container was entered. A mount on `/run/containers` itself is marked like any other.

**Cost.** The kept disk of a job with a mount on `/run` leaves out links to anything outside `/job` and `/tmp`, with 125, even if it had no container.

**Test.** `tests/defects/results/mount-on-run-hides-a-container`.
