# Results that a daemon was still changing were cut short, and the run exited 0

**How it showed.** `/job/out` was a link to a folder, in which a daemon kept appending to a file.

**Cause.** The runner asks whether the kept files have stopped changing. It named the folder with a final slash, which `nftw` drops, and so saw only the link.
It also took an error of `nftw` for "unchanged".

**Fix.** It follows the link, and what cannot be walked counts as changed. `nftw` itself still takes an error in the middle of a listing for its end, but the sending of the results does not.

**Test.** `tests/defects/job/changes-behind-a-link`, and `runner-drops-errors` for the error.

**Cost.** None.
