# A flood of strangers locked out a far caller that had the key

**How it showed.** Under a flood of calls that each sent six bytes, `status` with a round trip of 400 ms never got in.

**Cause.** When 2,048 callers waited, the oldest silent one made room. Six bytes counted as speech, and TLS tells friend from stranger only after a round trip.

**Fix.** A caller *knocks*: its ClientHello carries a random number with a MAC under a secret that follows from the key. The oldest caller that has not knocked makes room. A knock that is overheard keeps a place only once, and TLS still decides who gets in.

**Test.** `tests/defects/security/flood-locks-out-far-caller`, and `far_holder_of_the_key_outlasts_a_flood_…` in `crates/runtime/transport/tests/strangers.rs`.

**Cost.** About 60 bytes and one MAC for each call. The mark of a knock tells an eavesdropper which protocol this is.

**Review.** At first a knock kept one place at a time, for ever. But a stranger who takes the port of a node that is down is called again and again, and 2,048 knocks from there locked far callers out for good.
A node now remembers the last 100,000 knocks or more, in up to 2.4 MB, and each counts once: `knocks_that_a_stranger_has_collected_serve_for_one_flood_only`. Holding the queue full takes 200 new knocks a second,
or a stock of more than the node remembers.
