# Several misses in flight

A vCPU that misses waits 30 to 50 µs for one page, and then finds the next. With many busy vCPUs on a node, their waits overlap.
But every assembler has phases in which one thread clears or reads hundreds of megabytes that are homed elsewhere, and nothing
overlaps those. Two things are kept: **runs** (`engine/src/runs.rs`) and **scouts** (`engine/src/scouting/`).

## How it was measured

On one 8-core virtual machine, so none of this is the benchmark's shape, and the inputs are the first 10,000 to 40,000 lines of the
`--short` reads. Temporary switches turned each part off. For *gathered* runs, 20 vCPUs were held on a node with 3 cores, and the
other nodes shared 5. The guest had `numa=off`, because without that abyss took 4 s or more than 40, apparently by the luck of where
Linux put its filter. The machine is noisy, and other parts changed during the hour, so compare only within a row. Jobs that fitted the cache are left out.
Checksums, counts and the contigs' length agreed between the columns, but for idba, whose length takes one of two values with
these parts or without.

| Seconds | neither | runs | runs and scouts |
|---|---|---|---|
| 1 vCPU, copying 100 MB in tmpfs and reading it twice, unprotected | 3.5, 3.2 | 1.5, 1.3 | 1.5, 1.3 |
| the same, protected | 4.8 | 2.6 | 2.5 |
| 1 vCPU, `sort`, protected, small cache | 3.1 | 3.5 | 3.7 |
| 1 vCPU, `kmers`, table larger than the cache, unprotected | | 2.2, 1.8 | 1.3, 1.2 |
| the same, protected | 5.2 | 4.6 | 4.1 |
| the same, unprotected, smaller input, 200 µs added to a round trip | | 14.1 | 3.0 |
| minia, gathered, 6 nodes, unprotected | 32.5, 29.8 | 16.0, 15.0, 18.6 | 10.3, 13.1, 14.8 |
| minia, gathered, 10 nodes of 160 MiB, protected | 44.6 | 23.4, 17.4, 17.0 | 22.7, 14.6, 13.9 |
| abyss, gathered, 6 nodes, unprotected | 7.9, 8.2 | 3.9, 3.8 | 3.7, 3.9 |
| abyss, gathered, 10 nodes of 144 MiB, protected | 10.1, 8.7, 10.6 | 15.5, 15.2, 16.4 | 11.3, 11.7, 12.9, 14.1 |
| idba, gathered, 6 nodes, unprotected | 8.5, 11.7 | 6.7, 9.9 | 7.4, 13.8 |
| idba, gathered, 6 tight nodes, protected | 27.1 | 26.1 | 26.9 |
| minia, the same | over 40 | 35.1 | 35.2 |
| abyss, the same, an input too small to give contigs | 16.2 | 19.6 | 21.9 |
| idba, spread, 4 vCPUs on 4 nodes, an input too small to give contigs | 13.6 | 13.4 | 15.4 |

After eviction was changed to go by absences, the two protected rows of 10 nodes were run again:

| Seconds | neither | runs | runs and scouts | with a window of 8, not 32 |
|---|---|---|---|---|
| minia | 25.2 | | 11.2, 11.4 | 12.1, 14.0 |
| abyss | 11.4, 10.2 | 13.5 | 12.4, 12.2, 11.3 | 16.5, 19.5 |

So minia takes under half of its time, and **protected abyss loses about a tenth, which is not explained.** Runs fetch 460,000 of its
600,000 pages, and yet 320,000 to 440,000 misses remain. They may be waits for pages in flight, rights to write that a cut took back, or pages of
its filter that the faster stream evicted. The slowest runs had the most epochs. Extending runs only while a core is free made it worse
(15.1, 16.7 and 14.1 s; minia 13.7 and 12.3). Both parts stay on, since the worst assembler counts and minia was by far the slower here.

## Runs

Three waits in a row, upwards or downwards, start one. It then follows TLB fills, since a page that came in time is not missed. Linux
uses huge pages, so physical order is mostly virtual order, and a predictor of virtual strides was not built. In the copy, 62,000 misses
became fewer than 3,000.

The home cannot tell a guess from a miss, so the protocol did not change. To spare contended pages, a node never guesses at one that
was recalled from it. In spread idba, where nearly every miss is a fight, guesses were 1% of the requests.

## Scouts

A worker that has parked a vCPU, and has nothing else to do, runs a copy of the hart through the translator, with scratch frames for
what it writes and zeros for what is missing. It finds up to 32 pages in an outing, at 3 to 8 µs each where it pays. In most runs over 90%
of them were then used. Nothing tracks which values came from the zeros: a wrong path costs an account, kept for each instruction that
misses, and an instruction in debt is tried at one miss in 256.

| Option | What happened |
|---|---|
| A second TLB for each seat, known to coherence | Built first. It kept the vCPU out of its seat, and recalls had to stop it. A TLB that is emptied for each outing needs no hook at all. |
| Scouting before the miss's own request has left | With one worker, the request waited for the outing. Now the outing is the worker's next turn. |
| Charging by instructions | Wrong: 6,000 instructions of `awk` took 110 µs, nearly all of it in page walks and the host's cache misses. Accounts are in time now, and an outing ends after 64 pages with no find. |
| Scouting when no core is free | Gathered idba took 33.4 s against 26.9, with 10 s of scouting. abyss took 18.0 against 21.9, in a shape that was bound by its epochs. Not kept. |
| Interpreting the copy | 4.5 s against 4.1 on `kmers`: little worse, because instructions are not the cost. A store buffer would save copying each page that is written, and is what to try next. |
| Scouts and runs, unaware of each other | Scouts hid the waits that start a run, and the copy took 3.3 s against 2.3. A scouted page now counts as a wait. |

## Wrong guesses

- That runs are a sure gain. They lost on protected abyss, and on `sort`.
- That fewer misses mean less time. On six tight protected nodes, abyss went from 463,000 misses to 64,000, and from 16 s to 20. It was
  cutting 2,000 epochs either way, presumably for want of room for undo.
- That a scout would be nearly free, at the translator's speed. It ran at 340 million instructions a second at best, and often at a tenth of that.
- That scouts would matter most with the vCPUs spread. There the misses are fights, which no guess helps.

## Checks

The simulator's guest sweeps pages in both directions, and its tests demand that runs and scouts were reached. With a scout given the
guest's own frames to write, 100 seeds of 100 failed. The counts `prefetches`, `scouted_pages` and `scout_micros` are in `status --json`.

`spanvm-verify` passed all 25 scenarios with runs alone (seed 4142591623), and with both (seed 945524882). In the second, both counts were
above zero in every scenario.
