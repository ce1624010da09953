# Lean passes, and a dense store of lines

**The problem.** In the parallel phases on chunks every core was busy, and the slowest vCPU did a fifth of the others' work.
A pass copied each line that it read and saved a resumption at each miss, lines lay at random in a large cache, and plans were chosen by slow trials.

**The choice.** A dense cache with a memo in translated code, passes that read lines in place and run again over their trail, and a planner that goes by counts and remembers little.
