# A small joiner costs the second parity

**Who found it.** A separate review of protection and membership.

**How it showed.** A seventh node with a small folder joined, the guest was restriped with one parity, and two losses ended it.

**Cause.** New stripes had a second parity only if every member had room for an even share of it.

**Fix.** That parity is shared among the folders that have room, if there are three. No plan lowers [the margin](../the-margin.md).

**Cost.** The other folders hold more. A joiner with too little memory for its share may get no slabs.

**Test.** `tests/defects/protection/joiner-costs-the-second-parity`, and `joiners_with_no_room_in_their_folders_take_slabs_and_cost_no_parity` in `membership`.
