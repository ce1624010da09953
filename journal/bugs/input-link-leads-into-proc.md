# A link in an input led into the client's `/proc`

**Found by** a separate review of outside formats and the guards.

**How it showed.** Through a link to `/dev/fd`, the guest got copies of the files that the client had open.

**Cause.** Only the start of the link's own target was looked at.

**Fix.** Every link on the way, and its end, is.

**Cost.** Each link in an input is resolved once more.

**Test.** `tests/defects/security/input-link-leads-into-proc`.
