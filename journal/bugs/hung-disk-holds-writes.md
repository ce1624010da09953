# One hung replica held every write

**Who found it.** A separate review of the clients' record under faults.

**How it showed.** Writes stood still for 11 s beside two sound replicas.

**Cause.** A write waits for every sealed copy until the log gives one up, and a node called its disk hung only after 10 s and a second's notice.
The first guess, that one thread both orders the writes and makes its own copy, was wrong here: the script hangs another node's disk.

**Fix.** A node says that its disk [lags](../lagging-copies.md) when the guest waits for it, and it has finished nothing for 3 s. The log then gives that copy up if two others are good, and their disks have gone on working.
What a write needs is unchanged. Writes went on after 3.1 s, and after 3.2 s where the disk was the devices' own.

**Test.** `tests/defects/stalls/hung-disk-holds-writes` and `hung-disk-beside-the-devices`; `hung_disk_lags_only_while_the_guest_waits_for_it` in `disk`;
`copy_that_lags_behind_two_others_is_given_up` and `disks_that_stop_together_and_go_on_in_turn_keep_their_copies` in `membership`.

**Cost.** A sound disk that alone takes 3 s over one step loses its replica, which costs a view and a fill. The log has a new word, so the protocol has changed.

**Limit.** The devices still move [only once memory is whole](disk-hangs-in-a-long-repair.md). A copy that hangs in the middle of its fill has the 11 s, and writes wait for it once it is 8 MiB behind.
