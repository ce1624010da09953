# A joiner without the guest's setting for chunks froze it

**Found by** a separate review of the fixes to stored data and placement.

**How it showed.** A guest ran with `SPANVM_LINES=eager-chunks`, and `add-node` was given in a shell without it. The new node refused every chunk, and the guest froze for good.

**Cause.** The joiner read the setting from its own environment.

**Fix.** [A joiner takes the guest's settings](joiner-with-other-settings.md).

**Cost.** None beyond that fix's.

**Test.** `tests/defects/placement/joiner-without-chunks-freezes`.
