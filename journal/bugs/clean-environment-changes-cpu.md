# A clean environment changes the emulated CPU

**Found by** a separate review of real pipelines, tried as a new user would,.

**How it showed.** Under `env -i`, an x86-64 program saw AVX2.

**Cause.** The Westmere is only a variable that the program must inherit.

**Fix.** QEMU gets [a prologue](../one-root.md#qemus-defaults), which asks for a Westmere unless `QEMU_CPU` is set.

**Cost.** None.

**Test.** `tests/defects/programs/clean-environment-changes-cpu`, and `emulators-defaults-hold-in-a-container` beside it.
