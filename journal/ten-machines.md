# Ten machines of eight cores

**The question.** Do a boot, the zeroing of abyss's filter, a fill and the loss of a machine meet the full size's rates, for their size, on ten machines with 64 vCPUs and 200 GiB? If so, 64 machines are worth trying.
One machine cannot answer that. Its nodes share one disk, one supply of new memory and 32 cores, and their links have no limit. What limits a fill there is the guest's kernel, whose misses cost a real round trip elsewhere.

The second loan asks the same of lending and staggered stripes, which only links with a limit can judge.
