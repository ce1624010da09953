# A log kept old blocks after a loss of power inside a large write

**How it showed.** The log ended in the middle of a page that had old blocks. `attach` took them for another writer's lines, and exited 0.

**Cause.** [One proof of another writer](old-blocks-after-a-remount.md) holds that a write grows a file only to its own end or a page's. But `sendfile` works in steps of 16 pages of the *stream*.
With one byte before the output, a program that watched 1,042 writes saw 601 such sizes.

**Fix.** That proof does not count if the file ends where a page of the stream does.

**Test.** `tests/defects/job/old-blocks-inside-a-sendfile`.

**Cost.** If another writer's lines end at just such a place, which is one in 4,096, another proof is needed, or `attach` asks for the file to be cut.
