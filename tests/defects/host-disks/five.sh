# Five nodes with default settings, each on a file system of its own: d1 to d5.
# shellcheck shell=bash disable=SC2154
trap 'exec 2>/dev/null; for disk in "$folder"/d?; do fsfreeze -u "$disk"; done 2>/dev/null; jobs -p | xargs -r kill -KILL 2>/dev/null; wait 2>/dev/null; cd /; umount "$folder"/d?; rm -rf "$folder"' EXIT
"$spanvm" init lab --cluster "$(echo "$net".{1..5}:7100 | tr ' ' ,)" --node-memory 1G &>/dev/null || exit 2
# As in the package, the nodes do not run as root.
cp "$spanvm" spanvm && cp -r lab nodes && chown -R nobody nodes && chmod 755 . || exit 2
start() { for i; do setpriv --reuid nobody ./spanvm node --config nodes/cluster.toml --state "d$i/node" --listen "$net.$i:7100" 2>>"log$i" & pids[i]=$!; done; sleep 1; }
unset pids; pids=()
for i in 1 2 3 4 5; do
    mkdir d$i && truncate -s 1G d$i.img && mkfs.ext4 -q -E lazy_journal_init=1 d$i.img && mount -o loop,noinit_itable d$i.img d$i && chown nobody d$i || exit 2
done
start 1 2 3 4 5
# The numbers of the nodes of whose `roles` a Python expression is true.
nodes_with() { "$spanvm" status --state run --json | python3 -c "
import json, sys
print(*(n['address'][-6] for n in json.load(sys.stdin)['nodes'] for roles in [n['roles']] if $1), sep='\n')"; }
is_ready() { [ -s out ] && [ "$(status run survives)" = 2 ]; }
fill() { for i; do for size in 256M 16M 1M 64K 4K; do while fallocate -l $size "$(mktemp -u "d$i/filler.XXXXXX")"; do :; done; done; done 2>/dev/null; }
is_alive() { kill -0 "${pids[$1]}" 2>/dev/null; }
