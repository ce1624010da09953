# After the client lost power in a resume, the snapshot was called damaged

**How it showed.** The client's machine lost power while the nodes read their shares. They stayed reserved for four hours, and the next `resume` said "damaged beyond repair".

**Cause.** A reservation ended only with its connection, which a dead machine never closes. `resume` took any failure of a node for a damaged share.

**Fix.** A reservation is a lease of 30 s, for `run` too, which the client renews every 2 s. A client that meets a reserved node says so, and waits the lease out. Only a node that has
read its share can call it damaged. If nodes are busy or silent, `resume` says to try again.

**Test.** `tests/defects/cluster/resume-after-client-power-loss`, and `snapshot_whose_nodes_are_mostly_away_is_neither_called_damaged_nor_thrown_away`.

**Cost.** A client that is stopped for 30 s while it loads nodes loses them, and must be run again. A node that another client is loading is called busy after 34 s, not 2 s. The protocol changed.
