# A mount on `/run` makes a kept disk forget its containers

**Found by** a separate review of the fixes to containers.

**How it showed.** A container linked its `/etc/os-release` into `/job/out`, and the job then mounted a tmpfs on `/run`. `cp` from the kept disk gave the file of the guest, with status 0. It breaks P162, and is a regression: the status was 125.
A job that keeps `/run/containers` on its `--disk` gets the same, and did so before.

**Cause.** `may_mean_a_containers_file` takes any failure to find `/run/containers/entered` for its absence, and a path through a [covered folder](kept-disk-empties-a-mounted-folder.md) now fails. In the second case that file is on the other disk, and `cover` does not mark its folder.

**Fix.** The runner's notes are now in `/.spanvm`. Older disks are still read by the old name.
A first fix had `salvage` doubt a covered `/run`. But `--out` had the same bug, after such a mount or an `rm -rf /run/*`. And a later `in-container` lacked the inputs outside `/job`, and its mounts were neither held nor joined.

**Cost.** One hidden folder in the guest's `/`.

**Test.** `tests/defects/results/mount-on-run-hides-a-container`, and `mount-on-run-spoils-the-results` beside it, and `programs/mount-on-run-loses-the-commands-mounts`.
