# A job opened the user's private folders to everybody

**How it showed.** A folder that was in `--out` already took the mode of the guest's folder of that name.

**Cause.** The mode came with the record that closes a result, and was given to whatever had that name. A hostile guest could change a file's mode in
the same way.

**Fix.** A folder's mode comes with the record that makes it, and is used only if `mkdir` succeeds, so no client has to remember which folders are the
run's. A file's mode is given only to its draft.

**Test.** `tests/defects/security/private-folder-opened`; `only_a_new_folder_takes_the_guests_mode` in `crates/tools/job/tests/users_files.rs`.

**Cost.** The job protocol has a new version, so images must be built again.
