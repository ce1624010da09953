# Other users could read `--add` files during a build

**Found by** a separate review of outside formats and the guards.

**How it showed.** Another user read a program of mode 700.

**Cause.** The temporary folder was opened to all, since it stood for the guest's `/`.

**Fix.** It stays private, and so does the disk's entry in the cache.

**Cost.** None.

**Test.** `tests/defects/security/image-build-shows-private-files`.
