# A shared file that was written through a mapping kept its old bytes

**Found by** a separate review of the clients and connectors.

**How it showed.** Each later opening gave old bytes beside new ones, with status 0.

**Cause.** Only a page's first store moves the file's times. So the version stood, and the guest kept its cache.

**Fix.** Until a file's last change is ten minutes old, each opening holds what was served against its digests. If they differ, the path gets another node. Dropping the guest's cache at each opening would have had every pass over the reads cross the network.

**Cost.** For those ten minutes, and once after them, an opening reads on the host what the guest has read, [within a limit](each-opening-rereads-a-share.md). A mapping whose pages stay dirty for longer, as on tmpfs, is still missed after that.

**Test.** `tests/defects/connectors/share-misses-mapped-writes`.
