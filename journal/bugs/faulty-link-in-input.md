# A file server's fault made a link among the inputs lead nowhere

**How it showed.** A link in an `--in` folder led to a dead mount. The job found no such file, and the run exited 0.

**Cause.** As [for shares](faulty-link-passes-for-dangling.md), any error passed for an absence. So it did in the test for the root folder of a system, and in the list of secrets.

**Fix.** One function, `if_present`, says which errors truly end a path. Any other stops the run before it starts.

**Test.** `tests/defects/job/faulty-link-in-input`.

**Cost.** None.
