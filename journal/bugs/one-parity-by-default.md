# The full size could get one parity unasked

**Who found it.** A separate review of the design.

**How it showed.** `plan` gave one on ten servers that show 190 GiB, and on eight that show 187. One loss would then hold output for minutes.

**Cause.** The first view gave the second parity up if it made the guest spill, did not fit, or left a folder without room for a repair and a snapshot.

**Fix.** On five nodes or more the default is two. Where none is to be had with room to spare, the layout that spills least is taken, if the folders can hold its logs.
Otherwise `run` and `plan` refuse, and name `--one-parity`. A folder with no room for a snapshot gets the usual warning, which now counts the logs.
With one parity on four nodes or more, `run` says how long output would wait.

**Test.** `tests/defects/protection/one-parity-by-default`, and `run_on_five_nodes_takes_one_parity_only_if_told_to_and_says_what_that_costs`.
The acceptance test of the old rule now asks for the refusal. The old and the new `plan` gave the same layout for the benchmark's formula, from 256 MiB to 64 GiB on 5 to 16 nodes.

**Cost.** Of 27 clusters of eight to ten servers that show 184 to 192 GiB, five are refused without a flag. Ten that show 190 GiB now spill.
