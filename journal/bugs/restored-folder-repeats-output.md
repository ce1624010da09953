# A restored state folder can repeat output

**This bug is open.** No output is lost.

**Cause.** A folder from a backup shows its age when the guest has forgotten bytes that it asks for, or when the file goes on as the stream does. Neither may show if the backup is from a clean end or
from before any output, and the newer client died before its first acknowledgment, or only read a detached job's logs. That client's writes then come again, and what it had read ahead from a pipe on stdin is missed.

**Weighed, and not built.** The guest could count its clients, which changes the protocol and does not help with a detached job's logs. See [the rule](../append-only.md).

**Test.** `tests/defects/job/restored-folder-repeats-output`, an expected failure.
