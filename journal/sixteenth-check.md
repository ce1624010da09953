# The sixteenth check

## Separate reviews

| What was tried | Minutes | New bugs | Regressions among them |
|---|---|---|---|
| The clients' record under 384 faults, with 106,837 requests. It had no wrong byte or lost write, and reached about 55 promises. Its checker caught 19 of 19 spoiled records. | 35 | 2 | |
| The changes to the core | 30 | 3 | |
| The changes to the operator's tools | 40 | 14 | |
| The changes to the client, and the image cache, witnesses, containers and shares beside other users' files | 30 | 8 | 1 |
| The fixes to slow parity disks, `stop` and pairs | 30 | 1 | 1 |
| The fixes to the gate, the scrub and shutdowns | 25 | 3 | 1 |

Two bugs were found twice, so there are 29. Seven stay open, and one of those can lose a guest: [two scrubs that stop together](bugs/two-scrubs-stop-together.md).
Work on the fixes found three more. The first three reviews were meant to take an hour.

No review has tried the fixes that followed the last three rows, or those to a mount below a share, a small guest's saved image, and a full folder at `stop`.

The changed tests were reviewed, and are as strict as before, with two remarks. `same-descriptor-repeats-stdin` now waits for the digest, and so leaves out the case without one.
`split-pair-goes-on-once` does not assert that it has removed the witnesses' notes.

## A long run

A guest on five nodes ran for 38 minutes through 58 faults, with no wrong answer. Output paused for at most 1.7 s and `exec` for 2.9 s, with no trend.
The one node that lived throughout stayed level in memory, threads and descriptors. The client grew from 31 to 43 MB, and was still growing. Logs grow without bound, and so do two notes for each suspension and one file for each life of a node.

## Leads

- With every disk slow, a second parity is given up and made anew about every 2 s.
- `survives` can be 2 while a second parity lies on a disk that is known to hang.
- The scrub says nothing of a failed spill file while the guest is unprotected.
- One run hung after a second node was killed. Two more did not, and the rig was not ruled out.
- Of 213 jobs whose readers died at random, one exited with 125 and told of 41 KB too little. That was before [the last such fix](bugs/quiet-job-hides-a-dead-reader.md).
- `suspend` of a pair took 15 s beside a stopped node that had been evicted.
- `exec --tty` obeys Ctrl-S in a pipe, and a shell that reads such a pipe never ends.
