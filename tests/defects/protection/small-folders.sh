# Six nodes, each with a disk of its own, and a guest that has filled its memory and keeps its second parity in their folders.
six_nodes() {
    "${spanvm:?}" init lab --cluster "$(seq -s, -f "${net:?}.%g:7100" 6)" --node-memory 64M &>/dev/null
    for i in 1 2 3 4 5 6; do [ -d n$i ] || { mkdir n$i && mount -t tmpfs -o size=400M,mode=700 none n$i; } || exit 2; done
    up 1 2 3 4 5 6
    "$spanvm" run --config lab/cluster.toml --state s --cpus 6 --memory 256M --kernel "${toy:?}" \
        --append "test=fill bytes=${FILL:-36M} linger=900" >log 2>notices &
    pids[0]=$!
    (await grep -q filled log && await survives 2) || unready "the guest never survived two losses: $(tail -n 1 notices)"
}
survives() { [ "$(status s survives)" = "$1" ]; }
# leave_free MIB NODE...: another file takes all but so much of these nodes' disks.
leave_free() { for i in "${@:2}"; do (await takes_all_but "$1" "n$i") || unready "no filler"; done; }
# This fails if the node writes between the look and the filling.
takes_all_but() { fallocate -l $(($(df -k --output=avail "$2" | tail -n 1) - $1 * 1024))K "$2/other"; }
end_all() { for i in "${!pids[@]}"; do down "$i"; done; }
unready() { end_all; echo "$*"; exit 2; }
