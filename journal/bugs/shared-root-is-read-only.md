# A shared root could not be written

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** A write to `$HOME` failed with `Read-only file system`.

**Cause.** Only packed containers got an overlay.

**Fix.** A folder that cannot be written gets one too. The kernel in an image of 0.1.0 has no overlayfs, and copies the folder.

**Cost.** That of [shared-container-goes-stale](shared-container-goes-stale.md).

**Test.** `tests/defects/programs/shared-root-is-read-only`.
