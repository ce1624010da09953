# A `stop` that leaves a guest suspended kills its job at the resume

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** A guest was suspended while it had no client, as by a shutdown of all servers. `stop` could not write `--disk` back, exited with 125, and said that the guest stays suspended. `resume` then ended the job with 143. It breaks P71 and P128. f15e914 gives the snapshot up at once.

**Cause.** From reading: the folder still says `Started`, so `stop_as_client` becomes a client, and queues SIGTERM in the job's stream before it learns of the snapshot. `StopRequest::withdraw` takes back neither that nor `pass-read-errors`.

**Test.** `tests/defects/stored/failed-stop-kills-a-suspended-job`.
