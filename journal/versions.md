# Versions that cannot be forgotten

**The problem.** The hello carried a version, which was 1. The messages changed many times, and it stayed 1. Two builds would have taken each other's
bytes for other messages.

**Options.** A hash of the messages' types would miss a change of meaning, and they are in a dozen crates. A commit's name needs a repository, and
misses what is not committed. The linker's build id differs between two servers that each compile the same sources. So the version was at first a 32-bit hash of the
crates' sources and the lock file. The price was that a changed comment made a new version too, and that any edit rebuilt the transport.

**What trying it showed.** Refusing was not enough.

- By its code, `status` took a refusal for no node at all, and would have called a running guest stopped. It now gives the error, as do `add-node` and `drain`.
- `attach` of a newer build misread the older state folder, decided that the guest had never started, and **ended it**. A run now records its
  version, and `attach` refuses another before it touches anything.

`stop` still works on local nodes of any build, since it kills them.

## A number again, with a guard

**The problem.** With the hash, no mended build could join a running guest, so a job of a week could never get a fix. The hash is now only the *build id*, and the
protocol has a number. Something else must keep that number from being forgotten a second time.

| Option | |
|---|---|
| Keep the bytes of sample messages | Someone must remember a sample for each new message, which is the same kind of forgetting. |
| Trace the types through serde, from the messages down | It needs a list of roots. Checkpoints and Raft's records travel as bytes inside other messages, and their types are private. |
| Read the sources, and list every type that can be deserialized | It needs no list, and does not care where a type lives. It also catches some changes that do no harm, such as a new name. |

We chose the last, and built no other. `crates/checks/acceptance/tests/protocol.rs` compares the list with `crates/runtime/transport/protocol/formats`, and shows the lines that differ.
`make protocol` records the new list and raises the number. `make protocol SAME=1` records it and keeps the number, for a change that moves no byte. Names stay in the list on purpose:
two fields of one type that change places have the same form and another meaning. Encodings that are written by hand have no type to list, so such a file says in its opening comment that it is
part of the wire format, and a hash of its code is listed.

**What it cannot see** is a change of meaning in a message whose form stays, or a new hand-written encoding that does not declare itself. Those still take a `make protocol` from whoever makes them.

The test of a rolling upgrade drains each of four nodes under a running job, and starts it again as another build. That build is the same program with its id rewritten, since compiling a second would take minutes.
