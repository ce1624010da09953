# Making the time visible

**The problem.** A spanned assembly was slow, and all that a node could say was how many instructions and misses it had had. A
slice can be a microsecond long, so whatever is added to each one is paid a million times a second.

## Samples, not a stopwatch

- *Reading the clock at every change of state* is exact, but needs three readings for each slice, and a hook at every place where a
  vCPU parks or wakes. It also charges a slice's whole time to the instruction at which it ends, which is the one that missed. It was
  rejected on those grounds, and not built.
- *Sampling* was built. A seat already says whether its vCPU is out, parked or scheduled, so a thread can look. A running vCPU is
  reached as for anything else, by a note. A slice pays for storing its exit, and for one load of a flag.

The same sampler runs always, at 20 Hz, for the metrics and the summary.

**Is it right?** The doubt was that a sampler which shares its cores with workers would get to run only when they yield, and so see too
much waiting. Two toy programs know the answer. On a quiet 8-core machine, sampling at 1 kHz:

| | The guest's own figure | The profile |
|---|---|---|
| `chase`, 2 cores a node | median read 25.9 µs | mean wait 25.4 µs |
| `chase`, 1 core a node, shared with the sampler | 20.9 µs | 21.8 µs |
| `chase`, 200 µs added to each round trip | 240 µs | 238 µs |
| `alone`, 3 vCPUs on 1 core | a third each | 32.9% running, 67.1% waiting for a core |

The first three compare a median with a mean, so they show only that there is no large bias. One miss in 16 gave 19.1k misses a second
where the counter had 19.3k.

On a host with a load of 48 on 32 cores, one late sample gave a function that was hardly run 1.9% of the time. Each sample stands for
the time since the last, which keeps the totals whole and makes such spikes. The guide says so.

**What does it cost?** Seconds, the median and range of five runs of the toy `counter`, on the same machine:

| | Before the hooks | With them | A later commit | That, profiled at 1 kHz |
|---|---|---|---|---|
| atomic, 2 nodes | 9.97 (9.27-11.46) | 10.62 (9.19-10.76) | 10.42 (9.47-12.72) | 12.88 (11.67-14.96) |
| ticket lock, 4 vCPUs on 1 node | 5.99 (4.47-6.07) | 6.16 (5.36-6.77) | 4.98 (4.43-5.24) | 5.40 (4.58-6.07) |
| ticket lock, 3 nodes | 1.20 (1.02-1.36) | 1.12 (0.82-1.25) | 1.12 (1.07-1.33) | 1.33 (1.21-1.38) |

The hooks are lost in noise of about 10%. Profiling was not: the guess had been a few percent, and it was 8 to 24%. So the pace became
250 Hz. That may have been needless. On a commit with delegation, which misses far less in this program, seven runs of the atomic
counter took 1.50 s unprofiled (1.45-1.71), 1.50 s at 1 kHz (1.36-1.65) and 1.59 s at 250 Hz (1.35-1.68). So the earlier cost may have been
in looking at misses and not in the pace; that was not separated. The ticket lock had become too short to time.

## Names, without the guest's help

A position-independent program is at a new address in every process, and only the guest's kernel knows where.

- *Reading the kernel's structures* would tie the hypervisor to one build of one guest. *Asking the guest* needs a program in it, and
  gets no answer when it is most wanted. Neither was built.
- Such code is never patched when it is loaded, so a page of it in memory equals a page of its file. The node sends a hash of the page,
  and the client hashes every page of code in the image and in `--in`. A whole `spanvm profile` of the default image took 0.3 s of CPU, so there is
  no index to build or to go stale. In a profile of `idba_ud`, 0.4% of the time was in no known file.

The first version hashed the whole page when the probe came, through the vCPU's TLB. When TLBs became a pool, a parked vCPU no longer
had one. So the hash is taken as each slice ends, while anybody is profiling, and of only 64 words to keep that cheap.

Debian's `idba_ud` exports almost nothing, but its table for unwinding has the start of every function. That groups instructions into
functions, named by address.

## What it showed first

In the first seconds of `idba_ud` on three nodes, 83% of the busy time was in the kernel and not in the assembler, and the hottest pages
were the kernel's: `jiffies`, the timekeeper and RCU. That host was overloaded, which makes every miss dear.

## Watching

- The metrics are a process of their own, and not a port of each node: a caller without the key then cannot touch a node at all.
- The bar for rebuilding shares a terminal with the job's output. It is wiped before each write and is not drawn on a line that the job
  has begun. A console gets no bar once it has started, since a full-screen program may own every line.
- `top` was first laid out for 100 columns, and at 80 it showed two characters of each node's address. That was seen only in a real
  terminal.
