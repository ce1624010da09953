# Ctrl-C crashes a client that is process 1

**Found by** a separate review of the fixes to pipes and signals.

**How it shows.** In a container, Ctrl-C ends COMMAND, and the client then dies of SIGSEGV, with 139. With f15e914 the status was 130.

**Cause.** From reading: Linux drops the SIGINT that `signals::exit` raises in process 1. `emulate_default_handler` then calls `abort`, whose signal is dropped too, and which ends in a fault.

**Still open.** Give the container an init. The client could exit with 130 if it outlives its signal.

**Test.** `tests/defects/results/interrupt-crashes-process-one`, which is expected to fail.
