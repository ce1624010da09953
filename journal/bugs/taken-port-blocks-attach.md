# A forwarded port that is taken blocks `attach`

A separate review of the clients and connectors found it.

**How it showed.** `attach` and `resume` exited with 125, and advised a `--forward` that they lack.

**Cause.** A port that cannot be had is fatal, and cannot be changed.

**Fix.** A later client says that the port does not lead to the guest, goes on, and listens as soon as it can. `run` still refuses.

**Cost.** Until then, callers of that port reach the program that has it.

**Test.** `tests/defects/connectors/taken-port-blocks-attach`.
