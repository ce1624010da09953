# Output waits while the disks under all replicas hang

**This bug is open.**

**Who found it.** A separate review of the fixes to protection.

**How it showed.** On five nodes, the disks under the three replicas hung. All output stood still until a disk was mended, also that of programs that use no disk. Before the gate counted good copies, it stood still for 0.3 s.

**Cause.** Output leaves only while the guest is protected, which takes two good copies of its disks. The two other disks are good, but no replica can fill them.

**Fix.** None. The script asks for output while the guest survives no loss, and the gate [stays closed then by design](hung-disk-says-survives-0.md):
a client would see output of a guest whose every copy is on a failed disk. Safety wins over the five seconds, so the gate was not opened. `--unprotected-output` opens it.
A safe fix would fill the good disks from a replica that takes no writes and can still be read. That has not been tried.

**Test.** `tests/defects/protection/hung-replicas-silence-the-guest`, an expected failure.
