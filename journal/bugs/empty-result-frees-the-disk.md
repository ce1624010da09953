# One empty file in `/job/out` freed a disk with the job's files beside it

**Cause.** Any file that was sent counted as the job's result.

**Fix.** Only bytes that the job wrote count, so neither an empty file nor an input does.

**Test.** `results::empty_result_or_an_input_among_the_results_does_not_free_the_files_beside_them`.
