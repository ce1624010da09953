# Testing the translator

**The problem.** The programs that check the interpreter against QEMU have no loops, and run each instruction eight times. A translator
would leave them to the interpreter, or spend all its time translating. And a machine that stops where it likes cannot be stepped beside another.

**The programs.** `crates/machine/jit/tests/translator/program` draws from the same opcodes, operands and page tables, and puts them in loops, branches and
calls, with pairs that invite fusing, runs of accesses off one base, traps, remappings, and stores into the code that is running. Results and traps are
added into one register, so a wrong value lasts until the next comparison.

**The comparison.** The translated hart runs with a random limit. The interpreter is then told only how many instructions have retired, and must
come to an equal hart by the same exit. Between exits the translated hart loses pages, which also change frames, and lookups miss for no reason. Memory
is compared about every 10,000 instructions.

| | |
|---|---|
| Instructions in `make test` | 1.01 billion, in 2,000 programs; about a minute of CPU. `SPANVM_ROUND=N` draws others |
| Exits compared, and misses among them | 3.5 million, and 1.1 million |
| Share that ran inside translated code, errands included | 95%, counted once over a quarter of them |
| The fuzz target `translate` | 514,566 inputs in four minutes |
| Differences found | none |

**Do the tests bite?** Finding nothing at the first run was suspicious, so we broke the translator in 18 ways, one at a time: a bounds check, a write
through a read-only line, a sign extension, a conversion's limit, a flag, a reservation's width, a stale page, a generation that never ends, and so on.
16 were caught. One change made no difference to behaviour. The other, `lui 0x80000` fused with a negative `addiw`, was a gap in the generator, which
now draws that constant often.

**A test that did not bite.** We expected the toy guest's `litmus shape=SB placement=near` to show that fences are kept. With the translator's
fence replaced by a `nop` it passed three times out of three, in 120,000 runs each. It writes its racing code at run time, and we take it that this
seldom gets hot. `fences.rs` races two hot loops instead: with the `nop` it saw 705,136 reorderings, and with the fence none. So passing litmus tests
say much about coherence, and little about translated fences.

**Rewritten code.** The toy program `code` has each vCPU's function rewritten by itself, by another node, or by the disk, with and without `fence.i`,
and through three rollbacks. With the comparison of a page's bytes taken out, it said `WRONG` in its second round, for stores and for DMA.

**A flood.** Two vCPUs that keep rewriting 1 MiB of code each took a node to 66 MiB resident when the arena had room, and to 40 MiB with the smallest arena.

**A wrong guess.** The tests' RAM first let a page be sealed as soon as it had been granted for writing. A hart that stored to its own page then
sealed it again, missed again, and got nowhere. A node refuses to seal a page that it holds for writing, and progress depends on that.
