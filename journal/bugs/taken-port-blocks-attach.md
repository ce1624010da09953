# A forwarded port that is taken blocks `attach`

**This bug is open.** A separate review of the clients and connectors found it.

**How it showed.** `attach` and `resume` exited with 125, and advised a `--forward` that they lack.

**Cause.** A port that cannot be had is fatal, and cannot be changed.

**Fix.** None was tried. Freeing the port lets them go on.

**Test.** `tests/defects/connectors/taken-port-blocks-attach`, an expected failure.
