# The transport

> **Later.** What "Many nodes" foresees came to pass, and lanes are now dialed on demand: see [markers.md](markers.md).
> Our records have since been measured against those of rustls: see [sealing.md](sealing.md).

Figures come from one 32-core virtual machine (AMD EPYC with VAES) that others kept busy, at load averages of 19 to 45.
Expect noise. `cargo run --release -p spanvm-transport --example round_trip` repeats the loopback ones.

## The problem

The main job waits on a 64-byte request and a 4 KiB reply, thousands of times per million instructions. The same lanes must
be encrypted, lose and repeat nothing when a connection breaks, and come back quickly enough for a five-second failover.

## What a round trip costs

Medians of half a second each, over five runs:

| | bare TCP, polled | a lane |
|---|---|---|
| 64 B, then 4 KiB back | 16.8, 17.5, 15.0, 14.5, 16.1 µs | 20.8, 22.4, 19.3, 17.8, 12.6 µs |
| batches of 16 | 15 to 33 µs | 37 to 61 µs |
| one, between threads that sleep | not measured | 21 to 25 µs, and 93 to 124 µs in earlier runs |
| frames of 1 MiB | not measured | 1.5 to 2.9 GB/s |
| a sleep of 100 µs | | 120 to 150 µs |

So a lane adds about 4 µs, and the noise is as large. `strace` shows 4,018 sends, 4,003 waits and 4,094 reads for 4,000 frames,
handshakes included, and a test counts no allocation. Three things get it there: acknowledgments ride in every segment's header;
sockets are edge-triggered, so a short read proves one empty; and records are sealed and opened in place.

## The cipher, and who frames the records

| AES-128-GCM, sealing | 86 bytes | 4,118 bytes |
|---|---|---|
| `ring` 0.17 | 120 ns | 692 ns |
| `aws-lc-rs` 1.20 | 138 ns | 466 ns |

A round trip ciphers each size twice, so `aws-lc-rs` saves about 0.4 µs, and more in batches. It costs about two CPU-minutes to
build, with a C compiler.

A rustls connection is one object for both directions, so a lane's reader and writer would share a lock around the cipher, and a
client's stream could not be split. We did not measure that. We use rustls's interface for kernel TLS instead: rustls shakes hands
and runs the key schedule, and `record.rs` frames standard TLS 1.3 records. A stock rustls client checks them in a test. Keys are
updated every 65,536 records, far more often than needed, so that ordinary runs exercise the update.

## Bytes are numbered, not frames

With numbered frames, a 32 MiB frame starts again after every cut, and shows no progress on a slow link until it ends. With
numbered bytes it resumes in the middle, and its acknowledgments show that the connection lives.

**That was not enough.** A test that cuts every connection within its first 1,600 bytes hung. The handshake got through, but the
1 KiB that was waiting went out as one record, which arrives whole or not at all, so each connection died with the same bytes.
A connection's segments now start at 64 bytes and double. The test is unchanged, and passes.

**Removal keeps the numbers.** A removed node may wake and call, still counting from where it was. So a peer's entry is never
freed, and a sender that gives frames up marks the gap. This also lets the table of peers do without a lock.

## Black holes

TCP doubles its wait after each loss. A link whose data goes unacknowledged for a second therefore dials a second connection,
afresh every 250 ms, and keeps the first until one succeeds. Time from healing to the reply, once each, over two network namespaces
joined by a program that delays or drops their packets:

| outage | bare TCP | a lane |
|---|---|---|
| 0.7 s | 155 ms | 155 ms |
| 1.5 s | 184 ms | 56 ms |
| 7 s | 6.4 s | 101 ms |
| 15 s | 11.8 s | 30 ms |

Behind a proxy that accepts connections and then swallows them, calls are a second apart, since that looks like a busy peer.
A node that has no address for its peer cannot redial, so it says so in every header, and the peer probes idle lanes. Probing
always would cost 300 nodes half a million messages a second (arithmetic).

With that program set to 3 ms and 65 MB/s, a round trip took 4.0 ms and the bulk lane carried 61 MB/s. Urgent round trips
meanwhile took 10 ms, the depth of the link's queue, and 223 ms at worst, probably a dropped packet and TCP's shortest timeout.
Separate connections keep lanes from queueing behind each other on the hosts, but not in the network.

## Many nodes

Handshakes are state machines on one thread per node, since a thread for each would hand strangers and dead peers the thread
table. 64 processes connected all 6,048 lanes in 0.9 s. Each then held under 7 MiB, and idled at 1% of a core, with the
keeper looking at every link 50 times a second. That work grows with the square of the cluster: the same arithmetic gives 300 nodes
on one machine up to 14 cores. We have not run that many. It is the first thing to change for them.

## Adding 50 µs to a round trip

The benchmarks want a slower network without root, so `--add-round-trip` has each node hold what it reads for half of the time. When it is
off, a poll pays one branch. A sleep is too coarse for 25 µs, so a poll does not sleep in the last 200 µs of a frame's time.

Counting from the read would charge twice for a frame that waited while every worker was busy. So we first counted from the kernel's stamp on
the packet. That flattered us: the rest of the kernel's work, and a sleeper's waking, then passed inside the delay. Now the time runs from the
read, less what the stamp shows was spent while no thread looked. Medians of five runs, at a load average of about 35:

| threads that | counted from | nothing added | 50 µs added |
|---|---|---|---|
| poll | the stamp | 18 to 22 µs | 59 to 63 µs |
| poll | the read | 20 to 23 µs | 66 to 77 µs |
| sleep | the stamp | 82 to 115 µs | 112 to 130 µs |
| sleep | the read | 95 to 106 µs | 156 to 178 µs |

So it adds 46 to 54 µs between threads that poll, and 50 to 83 between threads that sleep. It also costs a copy of each frame and the polling,
which a real wire would not.

## A wrong guess

The receiver first gave back its reassembly buffer after every long frame, which looked free. Frames of 1 MiB ran at 0.7 to
1.2 GB/s. Shrinking buffers once a second instead gave 1.5 to 2.9 GB/s, in alternating runs.
