# Versions that cannot be forgotten

**The problem.** The hello carried a version, which was 1. The messages changed many times, and it stayed 1. Two builds would have taken each other's
bytes for other messages.

**Options.** A hash of the messages' types would miss a change of meaning, and they are in a dozen crates. A commit's name needs a repository, and
misses what is not committed. The linker's build id differs between two servers that each compile the same sources. So the version is a 32-bit hash of the
crates' sources and the lock file. The price is that a changed comment makes a new version too, and that any edit rebuilds the transport.

**What trying it showed.** Refusing was not enough.

- By its code, `status` took a refusal for no node at all, and would have called a running guest stopped. It now gives the error, as do `add-node` and `drain`.
- `attach` of a newer build misread the older state folder, decided that the guest had never started, and **ended it**. A run now records its
  version, and `attach` refuses another before it touches anything.

`stop` still works on local nodes of any build, since it kills them.
