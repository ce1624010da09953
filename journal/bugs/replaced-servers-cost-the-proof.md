# Replacing most servers costs the proof of the newest disk

**Found by** a separate review of the fixes to stored data and placement.

**How it shows.** Three of five servers die with the client, and two of them come back with empty folders. `recover-disk` exits with 125, although two replicas are whole. Nothing is lost, and `--stale --to` saves the disk.

**Cause.** With two folders gone, [the proof](../searching-the-proof.md) needs the word of live members. But a member leaves once most of the others are replaced (`Parting::Deserted`), and keeps no such word.

**Still open.** A node's `past.json` cannot stand in for it: a failed disk leaves that file views behind, which is the case that the proof must exclude.
A member that leaves so should note its id and view, and `Dismissal::halted_view` should count that as it counts a live member. That takes a new field in the protocol, and a case in the search.

**Test.** `tests/defects/stored/replaced-servers-cost-the-proof`, which is expected to fail.
