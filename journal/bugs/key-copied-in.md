# `--in .` gave the guest the cluster's key

**How it showed.** The key lay in the folder that was copied in, and the job left it in a result that all users could read.

**Cause.** Only `--share` had a list of secrets.

**Fix.** `--in` uses [the same list](cp-replaces-cluster-file.md). A secret is known by its inode, so no other name or link brings it in. It is
left out with a remark, and an `--in` or `--share` that names one is refused.

**Test.** `tests/defects/security/key-copied-in`; `inputs_hold_neither_the_key_nor_the_state` among the acceptance tests.

**Cost.** A state folder inside an input is no longer copied. The key of a cluster that the run does not use is still a file like any other.
