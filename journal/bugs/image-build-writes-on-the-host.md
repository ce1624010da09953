# `image build` overwrote the host's files

**Found by** a separate review of outside formats and the guards.

**How it showed.** A link in one `--add` folder and a file in the next replaced the host's program, with status 0.

**Cause.** `cp`, `ln` and `tar` followed the tree's absolute links.

**Fix.** One function, in `guest/linux/lay.sh`, lays everything over the system. It follows links as the guest would, and writes only to paths that have none.

**Cost.** A process for each entry of a folder that the image has already. Two such entries that are hard links become two files.

**Test.** `tests/defects/security/image-build-writes-on-the-host`.
