# Spread chunks can crawl after a hub's loss

**How it showed.** `spanvm-verify far-hub` paused for 6.9 s, in one run of nine. Its eight nodes shared four cores. The failover took 1.7 s.

**Cause, as far as it is known.** The vCPUs stayed spread on their table through the new view, and each then took a step only every few seconds. Steering gathers them for lost chunks and for fights
over pages, but not for a vCPU that only waits. The five runs before had gathered after each loss. That build also [starved its devices](devices-starve-behind-busy-vcpus.md), which may have had a part.

**Open.** Three later runs passed, one of them on the same seed, which does not show that it is mended. So `far-hub` is outside `make test`, unchanged.
