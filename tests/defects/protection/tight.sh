# The brief's shape, scaled down: a guest that all but fills the RAM of its nodes, and keeps its second parity in their folders. Each has a disk of its own.
. "${here:?}/small-folders.sh"
# tight_nodes NODES NODE_MEMORY FILL [VCPUS]: each vCPU writes so much, and by default there is one for each node.
tight_nodes() {
    "${spanvm:?}" init lab --cluster "$(seq -s, -f "${net:?}.%g:7100" "$1")" --node-memory "$2" &>/dev/null
    for i in $(seq "$1"); do [ -d "n$i" ] || { mkdir "n$i" && mount -t tmpfs -o size=400M,mode=700 none "n$i"; } || exit 2; done
    up $(seq "$1")
    "$spanvm" run --config lab/cluster.toml --state s --cpus "${4:-$1}" --memory 400M ${FLAGS:+"$FLAGS"} --kernel "${toy:?}" --append "test=fill bytes=$3 linger=900" >log 2>notices &
    pids[0]=$!
    (await grep -q filled log && await survives 2) || unready "the guest never survived two losses: $(tail -n 1 notices)"
}
# sum_of DIAL: in MiB, over all members.
sum_of() { "$spanvm" status --state s --json | python3 -c "import json, sys; print(sum(n['dials']['$1'] for n in json.load(sys.stdin)['nodes']) >> 20)"; }
# settle MEMBERS: waits until the guest has run on so many for 5 s, with no repair and no new view.
settle() { (view='' since=0 await is_settled "$1") || unready "the guest did not settle on $1 nodes"; }
is_settled() {
    local now
    now=$("$spanvm" status --state s --json | python3 -c "
import json, sys
s = json.load(sys.stdin)
if (s['state'], s['repair'], len(s['nodes'])) == ('running', None, $1): print(s['view'])")
    [ -n "$now" ] && [ "$now" = "$view" ] || view=$now since=$SECONDS
    ((SECONDS - since > 5))
}
suspend_guest() { "$spanvm" suspend --state s 2>why || unready "not suspended: $(cat why)"; wait "${pids[0]}"; }
resume_guest() { "$spanvm" resume --state s >>log 2>>notices & pids[0]=$!; }
