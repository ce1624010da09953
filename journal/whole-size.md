# 1.5 TB under Linux, on separate machines

## The question

Can Linux, with 384 vCPUs and a threaded program, write 1.5 TB of incompressible data; lose one machine while all are writing, with a pause under 5 s;
lose a second during the repair; become fully protected again; and find every word?

One machine cannot answer it: it has a sixth of that memory. Linux has never touched more than 64 GiB here. The machines to be had have 8 cores and 32 GiB,
and `spanvm plan` asks for 67 of them, with budgets of 26G and two parities. Three machines come first, to rehearse the commands.

## The answer

There is none yet. No result of a run on separate machines has been recorded.
