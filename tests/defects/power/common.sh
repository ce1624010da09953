# A job that adds up readings of its clock, and prints and stores the sums. Work that is done again gives other ones, so it shows.
# shellcheck disable=SC2016,SC2034,SC2154
. "$(dirname "$0")/../common.sh"
job='cat /usr/bin/bash >/dev/shm/ballast; (while tail -c +$RANDOM /dev/shm/ballast >/dev/shm/copy; do :; done) &
    sum=0
    while [ ! -e /dev/shm/enough ] && read -r n; do
        ((sum += draw = 1${EPOCHREALTIME#*.}))
        ((n % 10)) || printf "%-4095s\n" $sum | dd of=/dev/vdb bs=4k seek=$((n / 10)) iflag=fullblock oflag=direct status=none
        echo $n $draw $sum; last=$n
    done
    kill $!; cmp /usr/bin/bash /dev/shm/ballast && dd if=/dev/vdb bs=4k skip=1 count=$((last / 10)) iflag=direct status=none | tr -d " \0"'
lines() { [ "$(wc -l <log)" -ge "$1" ]; }
# begin FLAG…: starts the job, with $client for its client. It runs until `ends_right`.
begin() {
    seq 40000 >input
    truncate -s 16M disk; : >log
    "$spanvm" run --durable "${DURABLE:-always}" --state s --cpus 2 --memory 128M --disk disk "$@" -- bash -c "$job" <input >>log 2>>notices &
    client=$!
}
resume() { "$spanvm" resume --state s "$@" <input >>log 2>>notices & client=$!; }
node_pids() { "$spanvm" status --state s --json | python3 -c "import json, sys; print(*[it['pid'] for it in json.load(sys.stdin)['nodes']])"; }
# The client must find the guest in its logs, and not give it up.
is_saved() { wait $client; [ $? = 75 ] || fail "the client gave the guest up: $(cat notices)"; }
has_enough() { ! kill -0 $client || "$spanvm" exec --state s -- touch /dev/shm/enough; }
is_well() { [ "$(status s detail)" = None ] && [ "$(status s durable)" = True ]; }
ends_right() {
    has_gone_on() { lines $(($1 + 20)) || ! kill -0 $client; }
    await has_gone_on "$(wc -l <log)"
    await has_enough
    wait $client || fail "the job ended with $?: $(cat notices)"
    awk 'NF == 3 { printf "%d %d %.0f\n", NR, $2, sum += $2 }' log >sums
    awk '$1 % 10 == 0 { print $3 }' sums >stored
    [ -s stored ] && cat sums stored | cmp - log && tr -d ' \0' <disk | cmp - stored || { cat notices; exit 3; }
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
fill() { for i; do for size in 1G 64M 4M 256K 4K; do while fallocate -l $size "$(mktemp -u "d$i/filler.XXXXXX")"; do :; done; done 2>/dev/null; done; }
# EXT4_IOC_SHUTDOWN, without a flush: every later write and sync fails.
break_disk() { python3 -SIc "
import fcntl, os, sys
for i in sys.argv[1:]: fcntl.ioctl(os.open('d' + i, os.O_RDONLY), 0x8004587D, b'\2\0\0\0')" "$@" || exit 2; }
cut_power() {
    for i; do kill -STOP "${pids[$i]}"; done 2>/dev/null
    break_disk "$@"; down "$@"
    for i; do umount "d$i" && mount_disk "$i" || exit 2; done
}
