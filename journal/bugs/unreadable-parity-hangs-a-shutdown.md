# A disk that fails reads hangs a shutdown

**Who found it.** A separate review of the fixes to protection.

**How it showed.** One disk of six failed every read of its second parity. All nodes got SIGTERM, and the guest was never saved.

**Cause.** A held view [ends if that parity cannot be read](damaged-second-parity-kills-at-suspend.md). The parity was then made on the same disk, so the next held view ended too.

**Fix.** Such a disk [rests](unreadable-parity-is-made-for-ever.md), and the guest is saved with its second parity on the other disks.

**Cost.** The shutdown takes about two repairs longer.

**Test.** `tests/defects/protection/unreadable-parity-hangs-a-shutdown`.
