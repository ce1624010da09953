# A result replaced the generation of `--disk`

**Found by** a separate review of outside formats and the guards.

**How it showed.** With `--disk data.img --out .`, a result named `.data.img.generation` kept that disk from ever being written back.

**Cause.** The list of reserved paths lacked that file and the witnesses.

**Fix.** It takes both from the functions that make those paths.

**Cost.** None.

**Test.** `tests/defects/security/guest-replaces-generation`.
