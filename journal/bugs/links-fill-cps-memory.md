# Links filled the memory of `cp`

**Found by** a separate review of outside formats and the guards.

**How it showed.** 2 MB of links on a kept disk took 1 GB in the client.

**Cause.** A remark was held for each link that was left out, and a folder is copied once for each link to it.

**Fix.** Only the first 1,000 are named. The status is 125 as before.

**Cost.** The rest have one line together.

**Test.** `tests/defects/security/links-fill-cps-memory`.
