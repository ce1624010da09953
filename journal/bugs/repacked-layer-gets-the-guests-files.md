# A layer that is packed again gets the guest's files

**Found by** a separate review of pipes, signals and containers.

**How it showed.** A sound image had one layer with absolute names, and one with a global header. The container had the guest's `/etc/passwd` in place of its own, with status 0.

**Cause.** `repack_layer` gives tar the names as the layer had them, and `-C` does not apply to an absolute one. The digests are checked before that.

**Fix.** Every name is made relative before the layer is packed again. That takes a new image.

**Cost.** None.

**Test.** `tests/defects/programs/repacked-layer-gets-the-guests-files`.
