# `image build` writes through another user's link in `--out`

**Found by** a separate review of the changes to the client.

**How it showed.** Another user had made a link `System.map.partial` in a team's folder. A build into that folder overwrote the private file that it led to, and exited with 0.

**Cause.** From reading: `publish`, in `guest/linux/cache.sh`, copies to a fixed name, and `cp` follows a link there.

**Fix.** None yet.

**Test.** `tests/defects/security/image-build-follows-a-strangers-link`.
