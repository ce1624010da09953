# `recover-disk --from` gave a stale disk when it could not read what showed that

**How it showed.** A lost node's folder had the client's mark, but damaged. `recover-disk --from` gave its old disk, and exited 0.

**Cause.** An error in reading [the mark](stale-folder-alone.md), or the record in the run's state folder, was taken for its absence. The mark was also written in place.

**Fix.** Such an error refuses the recovery, and names `--stale`. The mark is replaced in one step.

**Test.** The end of `stale_folder_alone_is_refused_while_anything_else_of_its_run_can_show_that`.

**Cost.** A fault of the state folder's file server makes `--from` need `--stale`.
