# Four nodes with networks of their own, so that what they send each other can be slowed while the client's link stays quick.
four_servers() {
    ip link add name switch type bridge && ip addr add 10.9.0.100/24 dev switch && ip link set switch address 02:00:00:00:00:01 up && ip link set lo up || exit 2
    "${spanvm:?}" init lab --cluster "$(seq -s, -f 10.9.0.%g:7100 4)" --node-memory 1G &>/dev/null
    for i in 1 2 3 4; do
        mkdir net$i && mount -t tmpfs none net$i && touch net$i/it && unshare --net=net$i/it true &&
            ip link add name port$i type veth peer name eth0 netns ./net$i/it && ip link set port$i master switch up &&
            on $i sh -ec "ip link set lo up; ip addr add 10.9.0.$i/24 dev eth0; ip link set eth0 up" || exit 2
        nsenter --net=net$i/it "$spanvm" node --config lab/cluster.toml --state n$i 2>/dev/null &
        pids[$i]=$!
    done
    sleep 1
}
on() { nsenter --net="net$1/it" "${@:2}"; }
# narrow MEGABYTES: each node sends the others so much a second, in all.
narrow() {
    for i in 1 2 3 4; do on $i tc -b - <<END || exit 2; done
qdisc add dev eth0 root handle 1: htb
class add dev eth0 parent 1: classid 1:1 htb rate $1mbps quantum 60000
filter add dev eth0 parent 1: protocol ip u32 match ip dst 10.9.0.0/29 flowid 1:1
END
}
end_all() { for i in "${!pids[@]}"; do down "$i"; done; umount net?/it; }
unready() { end_all; echo "$*"; exit 2; }
