# A flood of strangers locked out a far caller that had the key

**How it showed.** Under a flood of calls that each sent six bytes, `status` with a round trip of 400 ms never got in.

**Cause.** When 2,048 callers waited, the oldest silent one made room. Six bytes counted as speech, and TLS tells friend from stranger only after a round trip.

**Fix.** A caller *knocks*: its ClientHello carries a random number with a MAC under a secret that follows from the key. The oldest caller that has not knocked makes room. A knock that is overheard keeps only one place at a time, and TLS still decides who gets in.

**Test.** `tests/defects/security/flood-locks-out-far-caller`, and `far_holder_of_the_key_outlasts_a_flood_…` in `crates/runtime/transport/tests/strangers.rs`.

**Cost.** About 60 bytes and one MAC for each call. The mark of a knock tells an eavesdropper which protocol this is. One who has overheard 2,048 calls can fill the queue with them.
