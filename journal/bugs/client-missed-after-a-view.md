# `status` said that a job had no client while one was attached

**How it showed.** For one poll after a planned change of view, `status` said "The job has no client".

**Cause.** A session ends with its view, and the node with the devices looked before the client had opened the next.

**Fix.** In a new view, that node says nothing of the client until it has a session, or 2 s have passed.

**Test.** `client_is_not_missed_while_it_moves_to_a_new_view` in `crates/runtime/node/src/backlog.rs`.

**Cost.** With no client, `status` and the metrics have no account of the output for 2 s after a change of view.
