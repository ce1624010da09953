# Launching on real servers

The team that this is for has ten servers and a batch scheduler. Until now each node needed five flags, one of which differed from server to server.

## The cluster file has no schema

| Option | Why not, or why |
|---|---|
| A struct for the file, merged field by field | Every flag is written twice, and the two drift. Not tried. |
| Turn the file into flags, and parse once | Chosen. `profile`, `top` and `metrics` came later, and took `--config` with no change to it. |

The price is that a bad value is reported by its flag's name, with "see the --config file", and not by its line. The command line is parsed
twice, first with errors ignored, to learn which flags it gives itself.

## One file for every server

A node with no `--listen` takes the first of the cluster's addresses that it can bind. That needs no host name and no list of interfaces, and
four nodes on one machine take four ports in turn. It would go wrong on a host with `ip_nonlocal_bind`, which must be given `--listen`.

Names are looked up once, by `init`. Debian maps a server's own name to loopback, so a file of names would have each node advertise
127.0.1.1. `init` meets the same trap when it runs on one of the servers, as it does under Slurm, and there it takes the address that routes to the others.

## Slurm

*Since this was written, the time limit [suspends](suspend.md) the guest.*

One `srun` for all nodes is the obvious script, but a dead node could then not be started again alone. So each server has a step of its own, in a loop.

Tried on Slurm 22.05, with four `slurmd` on one machine in a network namespace, as the user `nobody`, with no cgroups:

| Trial | Result |
|---|---|
| `minia` on 50 kb; one node's process killed, and then another's `slurmd`, step and node together | The first came back and joined. Slurm marked the second down. COMPLETED, with 99.64% of the genome's 31-mers and no others. |
| `scancel --batch --signal TERM`, and the warning before the time limit | 143, and `--disk` had the guest's write. |
| Plain `scancel` | The nodes die with the client, so `--disk` was left as it was. `recover-disk --from` the scratch folders had the write. |
| Under `salloc`, the first server killed | Exit 0, with all 50 numbers once. |

The script has changed twice since, to leave room beside a node's budget, and was tried again each time, on servers that Slurm gave 2,000
and 6,000 MiB. With `--server-memory`, their nodes took budgets of 0.98 and 2.94 GiB. `minia` lost a node, which came back and joined, and the job
COMPLETED with 99.73% of the 31-mers. `scancel --batch --signal TERM` gave 143 and kept `--disk`, and a run under `salloc` gave 0.

What was not tried: separate machines, cgroups, and the loss of a batch job's first server, where we take Slurm's word that the job ends.

## systemd

**The unit has never run under systemd.** This machine does not boot it, and `systemd --user` exits at once. `systemd-analyze verify` finds
no fault in the unit, `systemd-analyze security` rates its exposure at 1.7 of 10, and its command was run as its user with no capabilities.

## What was found by checking the claims

- **State was private only if spanvm made the folder.** With `--state` naming one that existed, `run.json`, a node's log and its records were
  readable by all. Changing the folder's mode would be wrong for `--state .`, so each file is made private instead, and a node sets its umask.
- **A key that others can read gets a warning, and is not refused** as ssh would. By then it is out, and a node that will not rejoin leaves a guest with less room to fail.
- **Ctrl-C in the first milliseconds left a file behind.** Sixty runs were signalled at random moments. None left a process or a damaged disk, but one left the
  empty file with which the client tests that `--disk` can be replaced. Signals are now heeded before the checks.
- **Floods.** Three attackers shared six cores with a protected toy guest on three nodes, for 15 s each, on a busy machine:

  | | Connections | Lines of progress | Longest gap | `status` took |
  |---|---|---|---|---|
  | None | 0 | 1,300 | 0.14 s | 0.03 s |
  | Silent, half a record, and junk | 420,118 | 719 | 0.97 s | 0.23 s |
  | Real ClientHellos, never finished | 321,299 | 681 | 0.19 s | 0.42 s |

  No node was dropped. The guest went at half speed; we did not separate the nodes' cost from the attackers' own. A first attempt showed no effect at all,
  and was worthless: the attackers also called the `--forward` port, filled its queue, and spent their time waiting there.

## What was found by following the guide

Every step of `docs/operating.md` but those for systemd was typed as it stands, against nodes on 10.0.0.x in a network namespace. Each
of these now has a test.

- The guide said that the client names a lost node. It gave an id, which nothing connects to a server once the node has left the view.
  It now gives the address too.
- It also said that the client tells when the guest is protected again. It never did.
- Nothing told whether freshly started nodes could be reached. `status` called an idle cluster `stopped`, and now adds which nodes are ready.
- `recover-disk --from` asked which run was meant, and had no flag with which to answer.
- With both `--state` and `--config`, the file's cluster won, and the state folder was ignored.
- The event log missed a freeze if the node with the devices was one of the silent ones, and could end twice.
