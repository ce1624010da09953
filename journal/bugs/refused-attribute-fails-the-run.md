# No job could write to a file whose attributes were refused with an unusual error

**How it showed.** A separate review injected `EPERM` and `EINVAL` into the reading of extended attributes. `spanvm run >log` then failed at once. With `ESPIPE` for the file's position, the client's own messages were dropped.

**Cause.** [The record of a notice](zeros-in-a-notice.md) was meant to be optional, but those errors were passed on.

**Fix.** Those two refusals mean that there is no record, and a notice is written whatever becomes of its record. An error such as `EIO` still fails `attach`, since it may hide a record.

**Test.** None, since the client [no longer uses attributes](../append-only.md).

**Cost.** None.
