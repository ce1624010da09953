# A copy of the file on stdin is refused

**Found by** a separate review of backups, moves and Slurm.

**How it shows.** A suspended job moves to another disk or machine, with the file on its stdin. `resume --moved` exits with 125, and asks for that very path, "unchanged". It also offers `--new-stdin`, which would give the job the start of the file again. Nothing is lost.

**Cause.** `Source::is_continued_by` compares inodes before the digest in `stdin-version.json` is looked at.

**Fix.** A file of the same size and time of modification goes on if its digest is the recorded one. The digest alone would do, but two tests of P161 hold that a plain copy is refused. With `--new-stdin`, all of a copy is still the rest.

**Cost.** The copy is read twice for its digest before the job goes on. A file whose digest the last client had not finished is still refused.

**Test.** `tests/defects/stored/moved-stdin-is-refused`.
