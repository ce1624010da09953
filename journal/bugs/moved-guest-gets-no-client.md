# A guest that has moved to other servers gets no client

**Found by** a separate review of backups, moves and Slurm.

**How it showed.** All of a guest's servers are replaced while it has no client. `resume --config` with the new addresses waits for ever, calls the guest frozen, and advises `stop --force`. So does `attach`, and `stop` exits with 125. If only the key has moved, `resume --config` still asks for its old path.

**Cause.** `resume` finds the guest at the new addresses, but saves them only if the stage was `Suspended`. `attach` then reads the old ones from `run.json`. No other command takes addresses beside `--state`, so `stop`, `cp` and `recover-disk` also miss the moved folders of a suspended guest, and advise giving its disk up.

**Fix.** `resume` saves the addresses and the key's path once it has found the guest. Other commands still take no addresses beside `--state`, so moved folders need a `resume` first.

**Cost.** None.

**Test.** `tests/defects/stored/moved-guest-gets-no-client`.
