# A job whose every line depends on all of its input, its memory and its synced disk so far. `expected LINES` is what it must print.
# shellcheck disable=SC2016,SC2034,SC2154
. "$(dirname "$0")/../common.sh"
job='cat /usr/bin/bash >/dev/shm/ballast; (while cp /dev/shm/ballast /dev/shm/copy; do :; done) &
    sum=0
    while read -r n; do
        [ $((n % 10)) != 0 ] || printf "%-4095s\n" $n | dd of=/dev/vdb bs=4k seek=$((n / 10)) iflag=fullblock oflag=direct status=none
        echo $n $((sum += n))
    done
    kill $!; cmp /usr/bin/bash /dev/shm/ballast && dd if=/dev/vdb bs=4k skip=1 iflag=direct status=none | tr -d " \0"'
expected() { seq "$1" | awk '{ print $1, sum += $1 }'; seq 10 10 "$1"; }
lines() { [ "$(wc -l <log)" -ge "$1" ]; }
# begin LINES FLAG…: starts the job, with $client for its client.
begin() {
    seq "$1" >input; shift
    truncate -s 4M disk; : >log
    "$spanvm" run --durable always --state s --cpus 2 --memory 128M --disk disk "$@" -- sh -c "$job" <input >>log 2>>notices &
    client=$!
}
resume() { "$spanvm" resume --state s "$@" <input >>log 2>>notices & client=$!; }
node_pids() { "$spanvm" status --state s --json | python3 -c "import json, sys; print(*[it['pid'] for it in json.load(sys.stdin)['nodes']])"; }
# The client must find the guest in its logs, and not give it up.
is_saved() { wait $client; [ $? = 75 ] || fail "the client gave the guest up: $(cat notices)"; }
ends_right() {
    wait $client || fail "the job ended with $?: $(cat notices)"
    expected "$(wc -l <input)" | cmp - log && cmp <(seq 10 10 "$(wc -l <input)") <(tr -d ' \0' <disk) || { cat notices; exit 3; }
    ! find . -name 'redo-*' | grep . || fail "logs are left"
}

# A cluster whose servers each have an ext4 of their own, which can fill, hang and lose what was not synced. These take their numbers.
servers() {
    local addresses
    for i in $(seq "$1"); do
        mkdir "d$i" && truncate -s "${DISK:-3G}" "d$i.img" && mkfs.ext4 -q -m 0 -E lazy_journal_init=1,lazy_itable_init=1 "d$i.img" && mount_disk "$i" || exit 2
        addresses+=${addresses:+,}$net.$i:7100
    done
    "$spanvm" init lab --cluster "$addresses" --node-memory 256M &>/dev/null || exit 2
    # shellcheck disable=SC2046
    switch_on $(seq "$1")
}
mount_disk() { mount -o loop,discard,noinit_itable "d$1.img" "d$1"; }
switch_on() {
    for i; do "$spanvm" node --config lab/cluster.toml --state "d$i/node" --listen "$net.$i:7100" 2>>"node$i.log" & pids[$i]=$!; done
    for i; do until (: <>"/dev/tcp/$net.$i/7100") 2>/dev/null; do sleep .02; done; done
}
# EXT4_IOC_SHUTDOWN, without a flush: every later write and sync fails.
break_disk() { for i; do python3 -SIc "import fcntl, os; fcntl.ioctl(os.open('d$i', os.O_RDONLY), 0x8004587D, b'\2\0\0\0')" || exit 2; done; }
cut_power() {
    down "$@"; break_disk "$@"
    for i; do umount "d$i" && mount_disk "$i" || exit 2; done
}
node_with() { "$spanvm" status --state s --json | python3 -c "
import json, sys
print(*[it['address'].split(':')[0].split('.')[-1] for it in json.load(sys.stdin)['nodes'] if '$1' in it['roles']])"; }
