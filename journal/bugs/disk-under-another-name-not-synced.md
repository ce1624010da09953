# Files were missing from a disk that the job had mounted by another name

**How it showed.** A job that mounted `/dev/data`, a link to `/dev/vdb`, exited 0, and its file was not on `--disk`.

**Cause.** The runner synced only mounts whose source was spelt `/dev/vd…`. It also reached them by their paths, which another
mount can hide, and found disks by names that the job can remove.

**Fix.** `guest/linux/runner/disks.c` notes the disks' numbers before the command starts. At the end it mounts each file system
once more, in a place of its own, and syncs it there. If a disk is in use in any other way, as by a partition, everything is
synced.

**Test.** `tests/defects/job/disk-under-another-name-not-synced`, and
`leftovers::data_disk_is_synced_whatever_has_become_of_its_names`.

**Cost.** One more mount at the end of a job that leaves its disk mounted. It was not measured.
