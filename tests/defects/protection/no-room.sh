# shellcheck shell=bash disable=SC2154
# Four nodes with small folders, of which three cannot hold the guest's parity.
"$spanvm" init lab --cluster "$(echo "$net".{1..4}:7100 | tr ' ' ,)" --node-memory 200M &>/dev/null || exit 2
for i in 1 2 3 4; do mkdir "n$i" && mount -t tmpfs -o size=400M,mode=700 none "n$i" || exit 2; done
up 1 2 3 4
trap '{ kill -KILL $(jobs -p); wait; } 2>/dev/null; clean_up' EXIT
mkfifo keys && exec 3<>keys

# begin ARGUMENT…: starts the guest, with its input on descriptor 3.
begin() {
    "$spanvm" run --config lab/cluster.toml --state s --cpus 1 --memory 512M --one-parity "$@" <keys >log 2>notices &
    client=$!
}
leave_room() { for i in 1 2 3; do mount -o "remount,size=$(($(df -m --output=used "n$i" | tail -n 1) + $1))M" "n$i" || exit 2; done; }
is_protected() { [ "$(status s protected)" = True ]; }
lose_a_node() {
    await is_protected
    leave_room 12
    down 4
    await grep -q "no room for its parity" notices
}
has_ended() { ! kill -0 "$client"; }
ends_with() {
    await has_ended
    wait "$client"
    local code=$?
    [ "$code" = "$1" ] || fail "the client exited with $code: $(tail -n 3 notices)"
}
