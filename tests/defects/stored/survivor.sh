# A job with a --disk whose cluster has lost two of three nodes in turn. The second has been evicted, so node 1 waits for a new one.
: "${spanvm:?}" "${net:?}"
trap '{ kill -KILL $(jobs -p); wait; } 2>/dev/null; clean_up' EXIT
is() { [ "$(status s "$1")" = "$2" ]; }
is_mirrored() { is failovers 1 && is survives 1 && "$spanvm" exec --state s -- true; }
cluster
truncate -s 1M disk
"$spanvm" run --config lab/cluster.toml --state s --cpus 1 --memory 128M --disk disk -- sh -c '
    echo new | dd of=/dev/vdb conv=fsync status=none; echo begun; until [ -e /dev/shm/go ]; do sleep .1; done; sleep 1; echo finished' >>log 2>notices &
client=$!
(await grep -q begun log && await is protected True) || exit 2
down 3
(await is_mirrored) || exit 2
down 2
(await is state frozen) && "$spanvm" evict --state s "$net.2:7100" 2>/dev/null || exit 2
