# Three sound images were misread

**Found by** a separate review of outside formats and the guards.

**How it showed.** AUFS's folders were refused, an opaque mark at a layer's top hid nothing, and a variable with no `=` was run as the command.

**Cause.** Stacking layers in overlayfs is not what the OCI specification means by applying them. The variables were arguments of `env`.

**Fix.** umoci applies the layers: see [the design](../one-root.md#layers). The runner sets the variables, and passes over one with no value.

**Cost.** That of [damaged-layer-passes](damaged-layer-passes.md).

**Test.** `tests/defects/programs/sound-images-misread`, and `containers::layers_give_the_files_that_umoci_gives_however_they_are_saved`.
