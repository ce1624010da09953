# A smaller joiner keeps all other nodes from being drained

**This bug is open.** It was found by a separate review of plans, room and parities.

**How it showed.** A guest on ten nodes of 56 MiB could be drained to nine. One of 44 MiB joined, and the same drain was refused, with the advice to add a node (P37).

**Cause.** From reading: `check_room_without` gives all an even share, and wants each to keep its reserve in RAM. `check_joiner` lets in a node that has to spill its share.

**Fix.** None was tried.

**Test.** `tests/defects/protection/small-joiner-blocks-every-drain`, an expected failure.
