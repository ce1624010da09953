# A state folder that another user could write in passed for private

**How it showed.** After `setfacl -m u:OTHER:rwx` on a state folder, spanvm still accepted it.

**Cause.** A group with the user's own number may write in a private folder. With an access control list, the same bits of the mode are the list's
mask, and stand for everybody on it.

**Fix.** `check_private` makes that exception only for a folder with no such list.

**Test.** `tests/defects/security/folder-open-by-acl`.

**Cost.** A folder with a list whose mask allows writing is refused, even if nobody else on it may write. `chmod go-w` mends it.
