# A `--disk` with an access control list was opened to its group

**How it showed.** A `--disk` that only its owner and one more user could read was written back. Its whole group could then read and write it, and that user could not.

**Cause.** The new file got the old one's mode without its list. With a list, the mode's bits for the group are the most that anyone on it may do. A default list of the folder applied too.

**Fix.** The new file gets the old one's list, or none.

**Test.** `tests/defects/security/written-back-disk-is-opened`.

**Cost.** None. The lists of NFSv4 are not copied.
