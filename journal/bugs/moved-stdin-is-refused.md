# A copy of the file on stdin is refused

**Found by** a separate review of backups, moves and Slurm.

**How it shows.** A suspended job moves to another disk or machine, with the file on its stdin. `resume --moved` exits with 125, and asks for that very path, "unchanged". It also offers `--new-stdin`, which would give the job the start of the file again. Nothing is lost.

**Cause.** `Source::is_continued_by` compares inodes before the digest in `stdin-version.json` is looked at.

**Still open.** The digest could decide, as it does for `--in`. Until then, give `--new-stdin` only the rest of the file, by `tail -c`.

**Test.** `tests/defects/stored/moved-stdin-is-refused`, which is expected to fail.
