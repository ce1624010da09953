# Slabs, stripes and moves

## The size of a slab

Memory barely fits: 1,536 GiB on ten nodes of 184 GiB needs 170.7 GiB each if it could be shared perfectly. Coarse slabs
waste the rest, and fine ones make views large and slow to work out. For that guest:

| Slab | Slabs per node | Homes and parity on the fullest node |
|---|---|---|
| 32 GiB | 4 | 192 GiB: does not fit |
| 16 or 8 GiB | 9 or 19 | 176 GiB |
| 4 or **2 GiB** | 38 or 76 | 172 GiB |
| 1 GiB | 153 | 171 GiB |

A slab is the largest power of two that gives each node at least 48. The first view then takes 0.1 ms to make for 10 nodes,
12 ms for 64, and 122 ms for 256 with mirrors (20 ms with 9+1), at `opt-level` 2 on a shared machine. A failover makes only
the stripes that broke.

## The width of a stripe

Narrow stripes rebuild faster, and a mirror needs no rebuild. But their room comes out of the cache of copies, which the main
job lives on. Stripes narrow only while every node keeps half of its budget free. The half is a judgement, not a measurement.

## Stripes during a move

The obvious plan is to make the stripes of the target layout while the old ones stay. But under the homes that the slabs
still have, such a stripe can have two slabs on one node, or its parity on a slab's home, and the engine would need special
cases for both. So a new stripe must be sound under the old homes and the new alike. A moving slab then uses up two nodes, so
ten nodes get 8+1 at best around it. If that leaves too little room, one more round widens the stripes once nothing moves.

Stripes that are still sound after the move are kept, which saves seeding them again. That alone is not enough. With
patching only, a cluster that had replaced a lost node had no spare room on its fullest node, where it had started with
128 MiB; another had 4 MiB of 14. So the planner also works out a fresh set, and takes it when room is short and the gain is
more than an eighth. The tests require three quarters of the earlier room back, after each of up to 20 replacements in a row.

While a move is prepared, the old parity and the new exist together, so a tight cluster spills to disk for that time. Moving
in batches would avoid that, at the cost of two views per batch, each of which empties every cache. It was not built.
