# A hung mount in a shared folder hung every listing of that folder

**How it showed.** `echo reads/*.fq` never ended in the guest, and did at once on the host.

**Cause.** A listing carries the attributes of each entry, and the client waited for those of the mount.

**Fix.** A mount is known by a `statx` that asks no file server, and is listed by name only. Whoever looks into it waits, as on the host. Before Linux 5.8, `statx` does not tell mounts apart.

**Test.** `tests/defects/hangs/hung-mount-blocks-listing`, with FUSE. NFS was not tried.

**Cost.** One more `statx` for each entry of a listing, not measured.
