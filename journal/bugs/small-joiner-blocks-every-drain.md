# A smaller joiner keeps all other nodes from being drained

**Who found it.** A separate review of plans, room and parities.

**How it showed.** A guest on ten nodes of 56 MiB could be drained to nine. One of 44 MiB joined, and the same drain was refused, with the advice to add a node (P37).

**Cause.** From reading: `check_room_without` gives all an even share, and wants each to keep its reserve in RAM. `check_joiner` lets in a node that has to spill its share.

**Fix.** A drain is also allowed if the guest would fit on the larger members alone. Each step is still checked against every member's memory and folder.

**Test.** `tests/defects/protection/small-joiner-blocks-every-drain`.

**Cost.** The small member spills more.
