# With its own PATH, an x86-64 program was said to be for macOS

**Found by** a separate review of real pipelines, tried as a new user would.

**How it showed.** It exited with 126.

**Cause.** The handler looked for its tools on the job's PATH.

**Fix.** `in-container` and the handler of foreign programs are the runner itself. Scripts run only as its children.

**Cost.** That of [wrappers-change-the-jobs-variables](wrappers-change-the-jobs-variables.md).

**Test.** `tests/defects/programs/own-path-makes-x86-macos`.
