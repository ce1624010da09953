# A job read the start of one file and the rest of another

**How it showed.** A shared file was replaced by one with the same size and time of modification while the job had it open. `--in` had the same fault.

**Cause.** A version was those two numbers, which any user can set.

**Fix.** A version also has the inode and its time of change. That alone would stop a job for good whenever its input was moved away and back, linked, or copied to another machine. So when only those two differ, the bytes decide.

For a share, the client keeps a *ledger* with a digest of each mebibyte that the guest has been given. If the new file agrees in all of them, the guest has seen nothing but that file, and goes on. The ledger is not synced as it grows,
so it is believed only in the same boot, or if its client sealed it on leaving. One that is put back from a backup is [found out](old-ledger-mixes-versions.md).

For `--in`, the client takes a digest of the whole file before the run.

**Test.** `tests/defects/job/shared-file-mixes-versions`; `open_file_goes_on_only_…` and `ledger_from_another_boot_…` in `crates/tools/hostfs/tests/requests.rs`; `input_is_known_by_its_bytes_…` in `crates/tools/job/tests/resume.rs`; `open_file_outlives_a_new_link_…` among the acceptance tests.

**Cost.** Reading 512 MiB on three nodes took 2.0 to 2.8 s, against 3.1 to 4.0 s before, in three runs each on a machine so loaded that this shows only no gross cost. The ledger takes about 25 bytes of the state folder for each mebibyte read. A file that was touched is read again as far as the guest had read it, and other requests wait meanwhile.
After a crash of the client's machine, only untouched files can be read on. `--in` reads its files once more before the guest boots. A job's saved request has a new form, and shared files have new numbers, so the protocol's version is raised.
