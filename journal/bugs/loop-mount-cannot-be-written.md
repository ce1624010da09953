# `mount -o loop` fails unless it is read-only

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** `mount -o loop image /mnt` in the guest failed with "Device or resource busy".

**Cause.** BusyBox keeps the loop device open for writing while it mounts it. The image's kernel lacks `CONFIG_BLK_DEV_WRITE_MOUNTED`, and so refuses such a mount.

**Fix.** An image is booted with `bdev_allow_write_mounted=1`, which is Linux's usual setting. Unlike another configuration, that reaches stored images too.

**Cost.** A job can write to a device that it has mounted, as on the host.

**Test.** `tests/defects/programs/loop-mount-cannot-be-written`.
