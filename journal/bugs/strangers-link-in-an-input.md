# Another user's link gave the guest the user's private files

**Found by** a separate review of the manual's warnings.

**How it showed.** A link that a stranger had put in an input folder gave way to a copy of a file that only the user could read.

**Cause.** `--in` followed any link with the user's rights.

**Fix.** Every link on the way must belong to the user, to root, or to the owner of what it leads to. Any other is refused before the boot.

**Cost.** A colleague's link to a third user's file needs that file as an `--in` too.

**Test.** `tests/defects/security/strangers-link-in-an-input`.
