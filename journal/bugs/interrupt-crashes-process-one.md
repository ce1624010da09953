# Ctrl-C crashes a client that is process 1

**Found by** a separate review of the fixes to pipes and signals.

**How it showed.** In a container, Ctrl-C ends COMMAND, and the client then dies of SIGSEGV, with 139. With f15e914 the status was 130.

**Cause.** From reading: Linux drops the SIGINT that `signals::exit` raises in process 1. `emulate_default_handler` then calls `abort`, whose signal is dropped too, and which ends in a fault.

**Fix.** Process 1 raises no signal, and exits with 130. It costs nothing.

**Test.** `tests/defects/results/interrupt-crashes-process-one`.
