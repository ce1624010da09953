# A guest that has moved wholly to other servers, with no client, is taken for lost

**Open.**

**How it showed.** While no client was attached, three nodes joined a guest and its first three were drained. New nodes with empty folders then took the old addresses. `stop --state` exited 0
and recorded the run as ended, and the guest ran on. Its results can then be had only by `cp` with the new addresses.

**Cause.** The state folder knows only the old addresses, and new nodes at all of them count as proof of a loss.

**Why it stays.** The client sees exactly what it sees after all three servers have been lost and installed again, so no rule over those answers can tell the two apart. Asking for
[all addresses but one](bug-majority-speaks-for-a-shrunk-guest.md) mends only a guest that has shrunk. The only cure is never to call a cluster's guest lost, so that every loss needs `stop --force`. That was not tried.

**Test.** `tests/defects/job/moved-guest-taken-for-lost`, an expected failure.
