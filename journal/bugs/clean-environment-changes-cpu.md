# A clean environment changes the emulated CPU

**This bug is open.** A separate review of real pipelines, tried as a new user would, found it.

**How it showed.** Under `env -i`, an x86-64 program saw AVX2.

**Cause.** The Westmere is only a variable that the program must inherit.

**Fix.** None was tried. [Two ways](../one-root.md#not-done) were weighed.

**Test.** `tests/defects/programs/clean-environment-changes-cpu`, an expected failure.
