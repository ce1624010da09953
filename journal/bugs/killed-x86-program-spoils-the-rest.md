# One kill spoiled the x86-64 emulator for good

**Found by** a separate review of the clients and connectors.

**How it showed.** After `timeout 1 tool`, every x86-64 program died of a bus error.

**Cause.** It was unpacked in place, and the next try kept the file that was cut short.

**Fix.** It is unpacked aside, renamed, and only then linked into its places.

**Cost.** One more command, once.

**Test.** `tests/defects/programs/killed-x86-program-spoils-the-rest`.
