# Translating a terabyte

**The problem.** abyss with a filter of 24 GiB took 6.5 times as long on one node as with 192 MiB. A TLB's entries cover 4 KiB and reach 4 GiB at most, so
nearly every access left translated code, took its shard's lock and searched three hash maps.
