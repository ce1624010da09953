# The fuzzer of page walks stopped at once

**How it showed.** `fuzz/run 60 page_walk` panicked within its first inputs.

**Cause.** The target did not expect `Exit::Limit`, and `make test` only built the targets.

**Fix.** It goes on after that exit.

**Test.** `fuzz/try`, which `make test` runs, gives each target eleven fixed inputs.

**Cost.** Three seconds of `make test`.
