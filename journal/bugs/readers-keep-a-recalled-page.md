# With chunks, readers could keep a page that was recalled

**Who found it.** A separate review of the core, by reading.

**How it showed.** Only in a test of the home's state machine. A vCPU that wanted to read a far page as a whole would have waited for as long as chunks that read it overlapped.

**Cause.** A page that was recalled down to reading still took new read holds, and is released only when it has none.

**Fix.** A recalled page takes no hold, as the module always said. The chunk is told when the page has been released.

**Cost.** Such a chunk is tried twice. Chunks are off by default.

**Test.** `readers_that_overlap_cannot_keep_a_page_that_is_recalled_down_to_reading`, which failed before the fix.
