# `--summary` was written over the job's output, an input or `--disk`

**How it showed.** `run --summary /dev/stdout >log` exited 0 with only the summary in the log. With the path of `--disk` or of an `--in`, it replaced that file.

**Cause.** Nothing compared the summary's file with the others of the run.

**Fix.** Such a run is refused before the boot.

**Test.** `summary_replaces_neither_the_disk_nor_an_input_nor_the_output`.

**Cost.** None.
