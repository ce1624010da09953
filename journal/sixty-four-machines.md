# 64 machines

**The question.** With 384 vCPUs and 1,440 GiB, how long do the boot and a fill of 1.3 TB take, and how long is the guest silent when one machine is destroyed in the fill and a second in the repair?
[Ten machines](ten-machines.md) met those rates for their size. But one lender now serves six times as many harts, a commit waits for the slowest of 64, and no smaller cluster holds the data.
abyss is left out, since [ten machines do not meet its rate](slow-tables.md).
