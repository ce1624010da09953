# `spanvm cp` let a guest replace the cluster file

**How it showed.** `cp --config lab/cluster.toml /job/out .` fetched a `lab/cluster.toml` of the guest's, whose `summary` setting had the next run
overwrite a file elsewhere.

**Cause.** `run` and each of the three ways to run `cp` had a list of reserved paths of its own, and only the first had the cluster file.

**Fix.** All use the list in `crates/tools/client/src/protected.rs`. It has the cluster file and the paths that it names, what the run was given
(which `run.json` keeps), the keys, the state folder, the folders of unnamed runs, the default image and the program. `cp --from` finds the run of a
local node's folder. A missing folder on the way to a reserved path is reserved too.

**Test.** `tests/defects/security/cp-replaces-cluster-file`; `no_way_of_running_cp_replaces_the_cluster_file_or_what_it_names` among the acceptance
tests.

**Cost.** `run.json` has a new field. With the cluster's key alone, `cp` cannot know the paths that were given on the run's command line.
