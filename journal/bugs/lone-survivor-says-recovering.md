# A guest that waits for a new node says `recovering` for ever

**This is open.**

**Who found it.** A separate review of the clients' record found it.

**How it showed.** One node of a pair died, and `status` said `frozen`. After `evict` the guest still stood still, since it needs a new node, but `status` said `recovering` for as long as none came.
operating.md says of that state: "Wait. It takes under five seconds." `spanvm_state{state="frozen"}` fell to 0, so that alert cleared. A plain `stop`, which refuses the frozen pair at once, was still waiting after 8 s,
and `exec` no longer said that the guest is frozen. The `detail` is right. It breaks N22 and P95.

**Cause.** From reading: `state` in `membership/src/status.rs` gives `Recovering` whenever the other member has been abandoned. The client's checks in `stop.rs`, `ending.rs` and `target.rs` ask for `Frozen`.

**Test.** `tests/defects/protection/lone-survivor-says-recovering`.
