# An early hangup drops the job without a word

**This bug is open.** It was found by a separate review of pipes, signals and containers.

**How it showed.** A hangup came while the client prepared its inputs. It exited with 129, which says that the guest runs on, and printed nothing. There was no guest.

**Cause.** `wait_for_outcome` takes any signal before the end of the loading as an order to stop. No signal is looked at while the inputs are read for their digests: with 3 GiB, Ctrl-C took 5.6 s.

**Fix.** None was tried.

**Test.** `tests/defects/results/early-hangup-drops-the-job`, an expected failure.
