# Five nodes with default settings, each on a file system of its own: d1 to d5.
: "${folder:?}"
trap 'for i in 1 2 3 4 5; do fsfreeze -u "$folder/d$i"; done 2>/dev/null; kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; cd /; umount "$folder"/d?; rm -rf "$folder"' EXIT
"${spanvm:?}" init lab --cluster "$(echo ${net:?}.{1..5}:7100 | tr ' ' ,)" --node-memory 1G &>/dev/null || exit 2
for i in 1 2 3 4 5; do
    mkdir d$i && truncate -s 1G d$i.img && mkfs.ext4 -q -E lazy_journal_init=1 d$i.img && mount -o loop,noinit_itable d$i.img d$i || exit 2
    "$spanvm" node --config lab/cluster.toml --state d$i/node --listen $net.$i:7100 2>/dev/null &
done
sleep 1
# The number of the first node of whose `roles` a Python expression is true.
node_with() { "$spanvm" status --state run --json | python3 -c "
import json, sys
print(next(n['address'][-6] for n in json.load(sys.stdin)['nodes'] for roles in [n['roles']] if $1))"; }
is_ready() { [ -s out ] && [ "$(status run survives)" = 2 ]; }
