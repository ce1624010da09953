# Every node exited after the same key was copied in again

**How it showed.** The key's file was replaced by a copy while a guest ran. Each node exited with 125 when the guest ended.

**Cause.** Each life read the key's file, and Landlock knew only the old inode.

**Fix.** A node reads the file once, before it confines itself, and hands the key to its next life through a pipe. It no longer has any right to the file.

**Test.** `tests/defects/hangs/same-key-copied-again`.

**Cost.** A key that is written over the old one takes effect only when the node is started again, as the documents already said.
