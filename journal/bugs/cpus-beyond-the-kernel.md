# `--cpus 520` gave a job 512, in silence

**Cause.** Linux on RISC-V uses at most 512 processors, and only logs that it drops the rest.

**Fix.** `run` refuses more, unless `--kernel` names the user's own kernel, whose limit the client cannot know.

**Test.** `tests/defects/job/cpus-beyond-the-kernel`.
