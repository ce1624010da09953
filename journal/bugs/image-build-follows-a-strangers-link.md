# `image build` wrote through another user's link

**Found by** a separate review of the changes to the client.

**How it showed.** `--out` named a team's folder, in which another user had made the link `System.map.partial`. The build overwrote the user's private file, and exited with 0.

**Cause.** `publish` copied onto that name as it found it.

**Fix.** The name is removed and made anew, and the rename follows no link either.

**Cost.** None.

**Test.** `tests/defects/security/image-build-follows-a-strangers-link`.
