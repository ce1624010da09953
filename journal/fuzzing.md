# Fuzzing everything that reads input

Thirteen targets covered the CPU, the board, the kernel loader and a lane's segments. Nothing fuzzed what the client takes from a guest, a node's
port, the messages between peers, or a file in a folder. Nine more targets do.

## Getting past the first check

Noise does not make a view, a TLS handshake or an ext4 disk. So most of the new targets **damage a sound sample**, and the input is the list of edits.
`engine` runs three real engines for up to 255 messages and damages the next. Its first edits replaced up to 255 bytes, which cut most messages short: one crash
in 11,591 runs. With an edit that sets one byte, it found ten in 86,249. `gateway` fixes checksums, and `job_records` draws names from eight words.

## What they found

All were panics or greed for memory, on input from a holder of the key or from the user's own files. None could be reached by a guest or a stranger.

| Target | Finding | Now |
|---|---|---|
| `state_folder` | A damaged `request` file made `attach` panic. | It is checked when it is read. |
| `control` | The check of a view divided by its slab size, which could be zero. | Refused. |
| `engine` | The Raft library panics on a commit beyond its log, and on a term of zero. It took three rounds to list the cases. | Such a message is dropped. |
| `engine` | A letter from a vCPU that does not exist was answered. | Refused. |
| `engine` | A reply to a vCPU that asked nothing stops the node. | **Left as it is**, and the target allows it. It means that a letter was repeated or lost, and going on could give a wrong answer. |
| `engine` | A request to read, from the node that has the page for writing, stops the home. | Refused, as is any request for what the sender has or is waiting for. A test holds both; the target has not been run again. |
| `symbols` | The ext4 library took 2 GiB on the superblock's word. | The superblock is held to the file's size first. |
| `symbols` | Some damaged inputs take up to 18 s under the sanitizer. | Mended in the second round, below. |

Two alarms were the rigs' own. The virtio driver did not zero a new ring, so the device rightly asked for a reset. And the translator's rig never frees
its frames, which the leak check reported at exit.

## The runs

With AddressSanitizer, on an 8-core machine that at times ran more targets than it has cores. Each is the last run of its target. Only `engine` found something new,
which is the request to read, above.
The targets that take edits had `-len_control=0 -max_len=600`, as did `gateway` and `job_records`; `engine` had 300.

| Target | Seconds | Inputs | | Target | Seconds | Inputs |
|---|---|---|---|---|---|---|
| `decode` | 621 | 103,939,522 | | `kernel` | 621 | 3,574,535 |
| `execute` | 621 | 917,218 | | `segments` | 621 | 19,938,234 |
| `page_walk` | 621 | 1,074,069 | | `job_records` | 721 | 1,475,422 |
| `translate` | 621 | 219,713 | | `gateway` | 721 | 479,549 |
| `sbi` | 621 | 590,515 | | `port` | 721 | 31,950 |
| `uart` | 621 | 461,577 | | `control` | 721 | 3,580,240 |
| `plic` | 621 | 494,769 | | `replicas` | 721 | 1,010,269 |
| `rtc` | 621 | 523,588 | | `state_folder` | 721 | 2,595,674 |
| `virtio_block` | 621 | 632,632 | | `settings` | 721 | 2,047,825 |
| `virtio_console` | 621 | 515,278 | | `symbols` | 630 | 179,826 |
| `virtio_net` | 621 | 365,036 | | `engine` | 610, on 7 cores | 986,859 |

## The second round

Five more targets, and `symbols` now names a user's code too. Ten minutes each, after the mending. `failover` had four processes.

| Target | Inputs | Finding | Now |
|---|---|---|---|
| `metrics_request` | 1,240,804 | None. | |
| `symbol_names` | 423,353 | None. | |
| `event_log` | 325,772 | Damage made a client that attaches repeat events. One byte that is not UTF-8 hid the whole log, and a torn line swallowed the next. | A damaged line costs only itself. |
| `reports` | 52,557 | A sum of a node's times overflowed, which a release build lets wrap. | It saturates, as do two like it. |
| `symbols` | 321,501 | Inputs that took 23 and 33 s. One, when stopped, was walking folders, each path from the root. | Depth, entries and bytes are bounded. They take 0.1 s. |
| `failover` | 66,884 | None. | |

`failover` first had one vCPU on each node, and ran 170,559 inputs. Nothing showed that it ever damaged a checkpoint,
so it now has two on each, and its messages were printed to see that checkpoints are among them. `engine` had not compiled since a method was added to `Host`.

## What this does not show

- `port` is slow, at a handshake or a new listener for each input. `engine` was still finding something new every few hundred thousand inputs, so it has more to find.
- `engine` and `failover` damage one message, and not a series of lies. `failover` is slow, and the devices' checkpoint was not among the messages seen.
- `reports` covers what is shown of a node's false replies, and not what a client does about them.
- Nothing builds `fuzz/` but `fuzz/run`, so a target can stop compiling unnoticed.
- The runs were on the code of their hour, while the engine and the translator were still changing.
