# Who seals the records

**The problem.** rustls shakes hands, and then `record.rs` frames and seals TLS 1.3 records itself, with AES-128-GCM from aws-lc. [That was chosen](transport.md) without
measuring the alternative. Our own 230 lines at the edge of the network have had no outside review, so they should stay only if they measurably win.

**The measurement.** `cargo run --release -p spanvm-transport --example sealing` seals a record, passes it on and opens it, with the same cipher and library on both
sides. The machine was busy, at a load of about 25 on 32 cores. So one thread plays both ends, and the two layers take turns, 20,000 times each. These are the
ranges of the medians of three runs, in microseconds:

| | In memory: ours | rustls | Over loopback: ours | rustls |
|---|---|---|---|---|
| A request, of 86 bytes | 0.30 | 0.46 to 0.48 | 2.99 to 3.02 | 3.20 to 3.23 |
| A page, of 4,118 bytes | 0.96 to 1.00 | 1.27 to 1.32 | 3.79 to 3.81 | 4.16 to 4.22 |
| Three full records | 11.4 to 11.9 | 13.3 to 13.6 | 15.5 to 15.6 | 17.4 |

A miss is a request and a page, so rustls would add about 0.6 µs to it. That is 9% of the two transfers here, and 3% of the 21 µs that
[a whole miss took](message-cost.md) on another day. Bulk transfers would take 12% longer.

**This is rustls's best case.** It used the unbuffered interface, with no lock. In a lane, one thread reads while another writes, and a rustls connection is one object for
both directions. They would share a lock around the cipher, and what is opened would have to be copied out before it was delivered. We did not measure those costs.

**The choice.** Our records stay. The gain is small, but it was there in every run, and it is on the path that the main job waits for. The risk is bounded: the handshake, the key
schedule and the cipher are still the libraries', and a stock rustls client checks our records in a test. If rustls comes to
split a connection and seal in place, measure again.
