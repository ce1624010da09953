# An early hangup drops the job without a word

It was found by a separate review of pipes, signals and containers.

**How it showed.** A hangup came while the client prepared its inputs. It exited with 129, which says that the guest runs on, and printed nothing. There was no guest.

**Cause.** `wait_for_outcome` takes any signal before the end of the loading as an order to stop. No signal is looked at while the inputs are read for their digests: with 3 GiB, Ctrl-C took 5.6 s.

**Fix.** The client finishes loading, starts the guest, and then leaves. A pipe on stdin is put in doubt, since its writer may have died unwatched.

**Cost.** The client outlives the hangup by the time of the loading.

**Test.** `tests/defects/results/early-hangup-drops-the-job`.

**Left.** Ctrl-C still waits for the digests.
