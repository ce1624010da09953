"""Cases of a few commands each: a job's answer, the user's files, clusters that meet a mishap, and a guest that tries to get out.

Each is a promise and a script, which exits with 0 if the promise held. Where spanvm may fail in place of answering, `right_or_failed` says so."""
import concurrent.futures, os, shutil, subprocess
from pathlib import Path
from cluster import sh
from commands import PRELUDE, SMALL

HELPERS = r"""
up() { for i; do spanvm node --config lab/cluster.toml --state n$i --listen 127.0.1.$i:7100 ${slow:+--add-round-trip $slow} 2>/dev/null & pid[$i]=$!; done
       for i; do await bash -c ": </dev/tcp/127.0.1.$i/7100"; done; }
cluster() { spanvm init lab --cluster $(seq -s, -f 127.0.1.%g:7100 $1) --node-memory ${2:-256M} &>/dev/null; up $(seq $1); }
no() { echo "$*"; exit 1; }
right_or_failed() { [ $1 != 0 ] || is "$2" "$3"; }
begin() { spanvm run --state s "$@" >log & client=$!; await grep -q up log; }
idle() { begin "$@" -- sh -c 'echo up; sleep 999'; }
says() { [ "$(field "s['$1']")" = "$2" ]; }
holder() { field "' '.join(str(n['pid']) for n in s['nodes'] if '$1' in n['roles'])"; }
small() { mkdir $1 && mount -t tmpfs -o size=$2,mode=700 none $1; }
spill() { mkfifo go
    spanvm run $on --state s --memory 224M -- sh -c 'mount -t tmpfs -o size=90% x /mnt; head -c 150M /dev/urandom | tee /mnt/f | md5sum; echo up; read go; md5sum </mnt/f' <>go >log & client=$!
    (await grep -q up log) || await grep -q up log; sleep 2; }
spoil_spill() { victim=$(field 'max(s["nodes"], key=lambda n: n["dials"]["spilled_bytes"])["pid"]')
    python3 -c 'import glob, os, sys
paths = [path for path in glob.glob(f"/proc/{sys.argv[1]}/fd/*") if "/n" in (to := os.readlink(path)) and to.startswith(os.getcwd()) and to.endswith("(deleted)")]
assert paths, "no spill file"
for file in [os.open(path, os.O_RDWR) for path in paths]:
    for at in range(100, os.fstat(file).st_size, 4096): os.pwrite(file, bytes([os.pread(file, 1, at)[0] ^ 1]), at)' $victim || exit 1; }
spill_files() { for i; do find /proc/${pid[$i]}/fd -lname '*/spill (deleted)'; done; }
sealed() { python3 -c 'import os, sys, zlib
for _ in range(int(sys.argv[1]) * 256): block = os.urandom(4092); sys.stdout.buffer.write(block + zlib.crc32(block).to_bytes(4, "little"))' $1; }
mark='echo kept | dd of=/dev/vdb conv=fsync status=none' toy=$SPANVM_IMAGE/../toy.elf on='--config lab/cluster.toml' three='""" + SMALL + "'\n"

ANSWERS = [
    ("input-errors", r"""idle $three; mkdir folder
        spanvm exec --state s -- wc -c <folder && no "exec took a failed read for the end"
        timeout 30 spanvm run --memory 64M -- wc -c <folder && no "run took a failed read for the end"; true"""),
    ("input-errors", r"""idle $three
        stutter() { python3 -c 'import os, subprocess, sys, time
r, w = os.pipe(); os.set_blocking(r, False); p = subprocess.Popen(sys.argv[1:], stdin=r)
for _ in range(6): os.write(w, b"x" * 1000); time.sleep(1)
os.close(w); sys.exit(p.wait())' "$@"; }
        is "$(stutter spanvm exec --state s -- wc -c) $(stutter spanvm run --memory 64M -- wc -c)" '6000 6000'"""),
    ("input-errors", r"""cluster 3; small s 8M; mkfifo pipe; exec 3<>pipe 4<pipe; seq 400000 >all
        spanvm run $on --state s --memory 128M -- sh -c 'echo up; md5sum' <&4 >log 3>&- & client=$!; await grep -q up log
        cat /dev/zero >s/filler 2>/dev/null; cat all >&3 & exec 3>&-
        wait $client; status=$?; rm s/filler; [ $status = 0 ] || { spanvm attach --state s <&4 >>log; status=$?; }
        is "$status $(tail -1 log)" "0 $(md5sum <all)" """),
    ("whole-output", r"""job='seq 100000 > >(tac | { sleep 4; cat; }); seq 50000 > >(tac | { sleep 6; cat >out/late; })'
        spanvm run $three --out o -- bash -c "$job" >lines; right_or_failed $? "$(wc -l <lines) $(wc -l <o/late)" '100000 50000'
        idle $three; spanvm exec --state s -- bash -c "$job" >lines; right_or_failed $? $(wc -l <lines) 100000"""),
    ("whole-output", r"""timeout 60 spanvm run $three -- sh -c 'setsid sleep 999 </dev/null >/dev/null 2>&1 & echo done' >log; is "$? $(cat log)" '0 done'"""),
    ("whole-output", r"""begin $three --forward 7001:7001 --in ../errand -- ./errand send 7001 3000000
        got=$(python3 -c 'import socket, time
link, count = socket.socket(), 0; link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768); link.connect(("127.0.0.1", 7001))
while data := link.recv(30000): count += len(data); time.sleep(0.05)
print(count)'); wait $client; right_or_failed $? "$got" 3000000"""),
    ("whole-output", r"""for how in 'cd /dev; mount vdb /mnt' 'mknod /tmp/n b $(stat -c "0x%t 0x%T" /dev/vdb) || ln -s /dev/vdb /tmp/n; mount /tmp/n /mnt'; do
            rm -f d; truncate -s 64M d; mkfs.ext4 -q d
            spanvm run $three --disk d -- sh -ec "$how; seq 500000 >/mnt/f"; status=$?; e2fsck -fy d &>/dev/null
            right_or_failed $status $(debugfs -R 'cat f' d 2>/dev/null | wc -l) 500000
        done
        spanvm run $three --kill-leftovers --disk d -- sh -c 'exec 3<>/dev/vdb; printf held >&3; setsid sleep 999 </dev/null >/dev/null 2>&1 &'; right_or_failed $? "$(head -c 4 d)" held"""),
    ("whole-output", r"""for job in 'seq 200000 > >(exec 2>/dev/null >out/f; tac | { sleep 3; cat; })' 'seq 200000 | tee >(sleep 2; sort -R >tmp; mv tmp out/f) >/dev/null' \
                '(sleep 3; seq 200000 >out/f) &' 'mkfifo p; (sleep 2; cat p >out/f) & seq 200000 >p &' '(read -t 3 <> <(:); seq 200000 >out/f) &'; do
            rm -rf o; spanvm run $three --out o -- bash -c "$job"; right_or_failed $? "$(wc -l <o/f) from $job" "200000 from $job"
        done"""),
    ("own-files", r"""mkdir d; echo precious | tee reads d/more other >/dev/null
        spanvm run --memory 64M --in reads --share d --out . -- sh -c 'cd out; ln -s ../reads reads; ln -s /nowhere other; ln -s /job/d d'
        is "$(cat reads d/more other | xargs)" 'precious precious precious'"""),
    ("own-files", r"""truncate -s 1M d; write() { echo "echo $1 | dd of=/dev/vdb seek=$2 conv=fsync status=none"; }
        begin $three --disk d -- sh -c "$(write first 0); echo up; sleep 999"; kill -KILL $client; wait $client
        spanvm run --memory 64M --disk d -- sh -c "$(write second 1)" || exit 0
        for verb in stop recover-disk stop attach; do spanvm $verb --state s; grep -q second d || no "$verb undid another run's writes"; done"""),
    ("result-names", r"""mkdir o; truncate -s 1M o/d; spanvm run --memory 64M --out o --disk o/d -- sh -c 'cd out; echo a >a; ln -s a b; ln -s /nowhere c; echo guest >d' 2>err
        is "$? $(readlink o/b) $(cat o/d.from-guest) $(grep -c 'spanvm:.*left out' err) $(grep -c 'spanvm:.*d.from-guest' err)" '125 a guest 1 1'; [ ! -L o/c ] && [ ! -e o/c ]"""),
    ("share-changes", r"""mkdir d; yes A | head -c 30M >d/f; touch -r d/f stamp; mkfifo go
        spanvm run --state s --memory 128M --share d -- sh -c '{ head -c 2 >/dev/null; echo up; read go <&3; uniq; } 3<&0 <d/f' <>go >log & await grep -q up log
        yes C | head -c 30M | dd of=d/f conv=notrunc status=none; touch -r stamp d/f; echo >go
        wait $!; right_or_failed $? "$(xargs <log)" 'up A'"""),
    ("share-fresh", r"""mkdir d; echo old | tee d/f one >/dev/null; mkfifo go
        spanvm run --state s --memory 128M --share d --share one -- sh -c 'cat d/f one; ls d; echo up; read go; cat d/f one; sleep 10; ls d' <>go >log & await grep -q up log
        echo new >next; mv next one; echo newer >d/f; touch d/g; echo >go; wait $!; is "$? $(xargs <log)" '0 old old f up newer new f g'"""),
    ("share-fresh", r"""mkdir -p d/e; (cd d/e; seq -f %0100g 4000 | xargs touch); mkfifo go
        spanvm run --state s --memory 128M --share d --in ../errand -- ./errand list d/e <>go >log & await grep -q up log
        mv d/e away; echo >go; wait $!; right_or_failed $? $(tail -1 log) 4002"""),
    ("root-kept", r"""begin $three --scratch 17G --in ../errand -- sh -ec 'cd out; yes junk | head -c 20M >junk; sync; rm junk; sync; ../errand allocate a 12000000; truncate -s 40M b
            for i in $(seq 0 3 1500); do echo $i | dd of=b bs=4096 seek=$i conv=notrunc status=none; done; echo x | dd of=a bs=1M seek=5 conv=notrunc status=none
            sync a b .; md5sum a b; echo up; sleep 999'
        kill -KILL $(nodes); wait $client; spanvm cp --state s /job/out kept; is "$? $(cd kept; md5sum a b)" "0 $(head -2 log)" """),
    ("client-spares", r"""cluster 3; begin $on --memory 128M --out o -- sh -c 'echo a >out/a; echo up; sleep 999'; kill -KILL $client; wait $client
        nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c tcp dport 7100 tcp flags syn reject'
        for command in 'stop --state s' 'rm --state s' 'run --state s --memory 64M -- true'; do timeout 40 spanvm $command && no "$command succeeded with no member reached"; done
        nft flush ruleset; spanvm stop --state s; is "$(cat o/a)" a"""),
    ("client-spares", r"""begin $three --out o -- bash -c 'trap "echo told >out/a; exit 3" TERM; echo up; sleep 999 & wait'
        kill -KILL $(holder devices); sleep .2; kill -STOP $client; sleep 17; kill -TERM $client; kill -CONT $client; wait -f $client; is "$? $(cat o/a)" '3 told'"""),
    ("one-client", r"""cluster 3; begin $on --memory 128M --out o -- sh -c 'echo up; sleep 5; for i in $(seq 100); do echo $i; seq $i 20000 >out/$i; done'
        cp -a s backup; timeout 70 spanvm attach --state backup >log2 & second=$!; sleep 2; kill -KILL ${pid[1]}
        wait $second; b=$?; wait $client; a=$?; [ $a != 0 ] || [ $b != 0 ] || no "both clients succeeded"; [ $a = 0 ] || [ $b = 0 ] || no "the clients gave $a and $b"
        for i in $(seq 100); do seq $i 20000 | cmp - o/$i || exit 1; done; is "$(grep -v up $([ $a = 0 ] && echo log || echo log2) | md5sum)" "$(seq 100 | md5sum)" """),
    ("cluster-file", r"""cluster 1; sed -i '/^\[run\]/,$d; 1i cpus = 2' lab/cluster.toml; count() { spanvm run $on --memory 128M "$@" -- nproc; }
        top=$(count); printf '[run]\ncpus = 3\n' >>lab/cluster.toml; sleep 1; table=$(count); sleep 1; is "$top $table $(count --cpus 1)" '2 3 1'
        echo 'nosuch = 1' >>lab/cluster.toml; count; is $? 125"""),
    ("flags", r"""is "$(spanvm run -m 64 -smp 3 -nographic -kernel $toy -append test=hello --interpret | tail -1 | tr -d '\r')" 'ok hello cpus=3'"""),
    ("console", r"""python3 -c 'import os, pty, select, sys, time
def session(*steps, verb):
    pid, terminal = pty.fork()
    if not pid: os.execvp("spanvm", ["spanvm", *verb.split()])
    for keys, awaited in steps:
        time.sleep(1); os.write(terminal, keys); seen = b""
        while awaited not in seen: seen += os.read(terminal, 999)
    assert os.waitpid(pid, 0)[1] == 0
session((b"", b"# "), (b"sleep 999\r", b"999"), (b"\3", b"# "), (b"x=$((6 * 7))\r", b"# "), (b"\1d", b""), verb="run --state s --nodes 3 --memory 128M")
session((b"echo $x\r", b"42"), (b"\1x", b""), verb="attach --state s")' && is "$(nodes)" ''"""),
    ("architecture", r"""for cc in gcc riscv64-linux-gnu-gcc; do $cc -O2 -static -frounding-math -ffp-contract=off -o $cc $tree/tests/promises/arithmetic.c -lm || exit; done
        for how in '' --interpret; do is "$(spanvm run --memory 64M $how --in riscv64-linux-gnu-gcc:sums -- ./sums)" "$(./gcc)"; done"""),
    ("contigs", r"""python3 -c 'import random
random.seed(int(open("seed").read())); genome = "".join(random.choices("ACGT", k=20000)); open("genome", "w").write(genome)
print("".join(f">{at}\n{genome[at:at + 100]}\n" for at in random.sample(list(range(0, 19901, 5)), 3981)), end="")' >reads.fa
        begin --nodes 4 --cpus 4 --memory 1G --in reads.fa --out o --summary sum -- sh -c 'echo up; minia -in reads.fa -kmer-size 31 -abundance-min 2 -max-memory 200 -out out/g >/dev/null 2>&1'
        sleep .5; kill -KILL $(holder devices); wait $client; is $? 0; grep -q '"failovers": *1' sum || no 'no node was lost'
        contig=$(grep -v '>' o/g.contigs.fa)
        is $(wc -l <<<"$contig") 1; [ ${#contig} -gt 19900 ] && grep -qF -e "$contig" -e "$(rev <<<"$contig" | tr ACGT TGCA)" genome"""),
]

MISHAPS = [
    ("starts", r"""cluster 4; head -c 300M /dev/urandom >d; was=$(md5sum <d)
        timeout -s KILL 100 spanvm run $on --state s --memory 64M --disk d --kernel $toy --append test=hello & client=$!
        until [ $(du -sm n1 | cut -f1) -gt 30 ]; do sleep .01; done; kill -KILL ${pid[$(($(cat seed) % 4 + 1))]}
        wait $client; status=$?; [ $status = 0 ] || is $status 125; is "$(md5sum <d)" "$was" """),
    ("starts", r"""for shape in '--nodes 7 --memory 112M' '--nodes 16 --cpus 2 --memory 200M'; do
            timeout -s KILL 70 spanvm run $shape -- echo hello >log; status=$?; [ $status = 125 ] || is "$status $(cat log)" '0 hello'; done"""),
    ("starts", r"""timeout -s KILL 120 spanvm run $three --append 'mem=4M' -- true; status=$?; [ $status != 137 ] || no "a guest that never booted was waited for"; true"""),
    ("room", r"""for i in 1 2 3 4 5; do small n$i 24M; done; export SPANVM_NO_GATHER=1; cluster 4 200M
        spanvm run $on --state s --cpus 4 --memory 512M --kernel $toy --append 'test=fill bytes=120M linger=25' >log & client=$!
        until grep -q filled log; do kill -0 $client || { wait $client; is $? 125; exit; }; sleep .1; done
        says protected True || no "not protected"; kill -KILL ${pid[2]}; sleep 10; up 2; wait $client; is "$? $(grep -c '^ok fill' log)" '0 1'"""),
    ("room", r"""for i in 1 2 3 4; do small n$i 12M; done; export SPANVM_NO_GATHER=1; cluster 4 184M
        spanvm run $on --state s --cpus 4 --memory 512M --node-disk 0 --kernel $toy --append 'test=fill bytes=122M linger=20' >log & client=$!
        until grep -q filled log; do kill -0 $client || { wait $client; is $? 125; exit; }; sleep .1; done
        up 5; sleep 10; is $(field 's["failovers"]') 0; wait $client; is "$? $(grep -c '^ok fill' log)" '0 1'"""),
    ("protected-means", r"""mkfifo pipe; cat pipe >/dev/null & reader=$!
        spanvm run --state s --nodes 5 --cpus 2 --memory 256M --node-memory 4G -- dd if=/dev/zero bs=1M >pipe & await says protected True
        for _ in $(seq 10); do kill -CONT $reader; sleep 2; kill -STOP $reader; sleep 1; [ $(field 's["output"]["waiting_bytes"]') -lt $((32 << 20)) ] || break; done
        spanvm drain --state s $(field "[n['id'] for n in s['nodes'] if 'devices' in n['roles']][0]"); is "$? $(field 's["failovers"]')" '0 0'; await says protected True
        kill -KILL $(holder devices); await says failovers 1; await says protected True; is $(field 'len(s["nodes"])') 3"""),
    ("written-back", r"""slow=40000 cluster 5; head -c 300M /dev/urandom >d; mkfifo go
        was=$(stat -c %i d); spanvm run $on --state s --cpus 1 --memory 64M --disk d --kernel $toy --append 'test=timer witness=1' <>go >log & client=$!; await grep -q progress log
        set -- $(holder disk); kill -KILL $2; await says failovers 1; kill -TERM $1 $3; sleep 2.5; printf q >go
        wait $client; is $? 0; [ $(stat -c %i d) != $was ] || no "the disk was not replaced" """),
    ("snapshot-kept", r"""cluster 3; truncate -s 1M d; begin $on --memory 128M --disk d -- sh -c 'echo up; sleep 8; echo on'; kill -KILL $client; wait $client; spanvm suspend $on; is $? 0
        await says suspended True; spanvm recover-disk --state s; spanvm run --state s -- true; is $? 125
        is "$(spanvm resume --state s; echo $?)" $'on\n0'"""),
    ("cut-resume", r"""export SPANVM_NO_GATHER=1; cluster 3 512M
        spanvm run $on --state s --cpus 3 --memory 600M --kernel $toy --append 'test=fill bytes=150M linger=10' >log & await grep -q filled log; spanvm suspend --state s; wait $!; sleep 1
        spanvm resume --state s >>log & until [ $(cut -d' ' -f2 /proc/${pid[1]}/statm) -gt 10000 ]; do sleep .005; done
        kill -STOP $!; sleep 2; ip link set lo down; kill -KILL $!; ss -HKta dport = :7100 >/dev/null; ip link set lo up
        for _ in 1 2 3 4 5 6; do spanvm resume --state s >>log 2>err && exit; cat err; ! grep -qi 'damaged\|stale' err || exit 1; sleep 12; done; exit 1"""),
    ("stale-snapshot", r"""truncate -s 1M d; begin --nodes 5 --memory 256M --disk d -- sh -c 'echo up; sleep 4; while date +%s%N | dd of=/dev/vdb conv=fsync,notrunc status=none; do sleep .1; done'
        lost=$(grep -l "\"pid\": *$(holder disk | cut -d' ' -f2)\b" s/node?/node.json); spanvm suspend --state s; wait $client; cp -a --sparse=always s before
        mv $(dirname $lost) away; spanvm resume --state s & sleep 12; kill -KILL $! $(nodes); sleep 1; rm -rf $(dirname $lost); mv away $(dirname $lost); cp -a --sparse=always s after
        for gone in 0 1 2 3 4; do
            rm -r s; cp -a --sparse=always before s; rm -r s/node?; cp -a --sparse=always after/node? s; rm -r s/node$gone
            timeout -s KILL 10 spanvm resume --state s; is "$? without $gone" "125 without $gone"
        done"""),
    ("suspend-errors", r"""idle --nodes 3 --no-protect --memory 128M; spanvm suspend --state s; is "$? $(field 's["state"]')" '125 running'"""),
    ("status-flags", r"""idle $three; is "$(field 's["lost"], s["suspended"], s["output"]["client_attached"]')" 'False False True'
        kill -KILL $client $(nodes); sleep 1; is "$(field 's["state"], s["lost"]')" 'stopped True'
        cluster 2; spanvm status $on 2>&1 | grep -q 'ready for a guest'"""),
    ("several-runs", r"""for run in a b; do truncate -s 1M $run.img; begin $three --disk $run.img -- sh -c "echo $run | dd of=/dev/vdb conv=fsync status=none; echo up; sleep 999"
            kill -KILL $client $(nodes); sleep 1; mv s $run; rm log; done
        from=$(printf -- '--from %s ' ?/node?); spanvm recover-disk $from --to d 2>err; is $? 125; grep -q -- --run err && [ ! -e d ]"""),
    ("replaced-folder", r"""cluster 4; idle $on --memory 128M; kill -STOP ${pid[4]}; await says failovers 1; mv n4 old; mkdir -m 700 n4; kill -CONT ${pid[4]}
        for _ in $(seq 300); do kill -0 ${pid[4]} 2>/dev/null || { wait ${pid[4]}; is $? 125; exit; }; [ $(field 'len(s["nodes"])') = 4 ] && [ -e n4/node.json ] && exit; sleep .1; done; no "it neither left nor joined" """),
    ("damaged-spill", r"""cluster 4 64M; spill; spoil_spill
        echo >go; wait $client; is "$? $(tail -1 log)" "0 $(head -1 log)"; kill -0 $victim || { wait $victim; is $? 1; }"""),
    ("slurm", r"""mkdir bin scratch; PATH=$PWD/bin:$PATH; export SLURM_JOB_ID=1 SLURM_JOB_NODELIST=all SLURM_MEM_PER_NODE=1024 SPANVM_SCRATCH=$PWD/scratch
        echo 'case $2 in hostnames) seq 4;; node) echo NodeAddr=127.0.1.$3;; *) exit 1;; esac' >bin/scontrol
        echo 'until [ $1 = --nodelist ]; do shift; done; shift 2; case $1 in --*) shift;; esac; exec "$@"' >bin/srun; sed -i '1i #!/bin/sh' bin/*; chmod +x bin/*
        $tree/deploy/spanvm.sbatch --memory 256M --out o -- sh -c 'echo up; for i in $(seq 100); do echo $i; sleep .1; done; echo a >out/a; exit 7' >log & job=$!
        await grep -q up log; ln -s spanvm-1/state s; kill -KILL $(holder devices); await says failovers 1; kill -USR1 $job; wait $job; is $? 75
        SLURM_JOB_ID=2 SPANVM_RESUME=spanvm-1 $tree/deploy/spanvm.sbatch >>log; is "$? $(cat o/a) $(xargs <log)" "7 a up $(seq 100 | xargs)" """),
    ("bounded", r"""cluster 3 128M; begin $on --memory 128M -- sh -c 'echo up; sleep 2; yes >/dev/console & yes >&2 & yes'; kill -KILL $client
        resident() { echo $(($(for i in 1 2 3; do cut -d' ' -f2 /proc/${pid[$i]}/statm; done | paste -sd+) )); }
        sleep 15; before=$(resident); sleep 20; after=$(resident); [ $((after - before)) -lt 4096 ] || no "the nodes grew from $before pages to $after" """),
]

ENDINGS = [
    ("late-writers", r"""for job in '(sleep 3; seq 9999 >out/f)' '(sleep 2; sleep 2; seq 9999 >t; sleep 2; mv t out/f)' 'setsid sh -c "sleep 4; seq 9999 >out/f"' \
                '(for i in $(seq 9999); do echo $i; done >t; read -t 3 <> <(:); cp t out/f)' 'mkfifo p; (read go <p; seq 9999 >out/f) & (sleep 3; echo >p)'; do
            rm -rf o; spanvm run $three --out o -- bash -c "exec &>/dev/null </dev/null; $job &"; is "$? $(wc -l <o/f) from $job" "0 9999 from $job"
        done
        truncate -s 1M d; spanvm run $three --disk d -- bash -c '(sleep 3; echo late >/dev/vdb) &>/dev/null &'; is "$? $(head -c 4 d)" '0 late'"""),
    ("late-writers", r"""spanvm run $three --grace 4 --out o -- bash -c '(sleep 20; echo x >out/f) &>/dev/null &' 2>err; is "$? $(grep -c -m1 spanvm: err)" '125 1'
        for job in 'tail -f /dev/null' 'sleep infinity' 'while sleep .5; do :; done &>/dev/null' 'setsid sh -c "while :; do :; done" &>/dev/null'; do
            timeout 40 spanvm run $three --grace 4 --out o -- bash -c "$job &" 2>err; is "$? $(grep -cEm1 'spanvm:.*(tail|sleep|sh)\b' err) from $job" "125 1 from $job"
            timeout 20 spanvm run $three --kill-leftovers --out o -- bash -c "$job &"; is "$? from $job" "0 from $job"; done
        spanvm run --state s $three --out p -- bash -c '(sleep 6; echo x >out/f) &>/dev/null & echo up' >log & client=$!; await grep -q up log
        kill -KILL $(holder devices); wait $client; is "$? $(cat p/f)" '0 x'"""),
    ("whole-output", r"""spanvm run $three --grace 4 --out o -- bash -c '(for _ in {1..15}; do sleep 1; done; echo x >out/f) &>/dev/null &'; right_or_failed $? "$(cat o/f)" x"""),
    *[("digest", r"""yes 0123456789 | head -c 48M >right; spanvm run --state s $three --out o -- sh -c 'yes 0123456789 | head -c 48M >out/f' & client=$!
        until draft=$(find o -name '.spanvm-partial-*' -size +8M 2>/dev/null | grep .); do kill -0 $client || no "no draft was seen"; sleep .01; done
        kill -KILL $client; wait $client; """ + harm + r"""
        spanvm attach --state s && { cmp right o/f; exit; }; is $? 125; spanvm cp --state s /job/out kept && cmp right kept/f""")
      for harm in ["printf x | dd of=$draft bs=1 seek=999 conv=notrunc", "truncate -s 1M $draft; truncate -s 48M $draft", "rm $draft; { echo other; tail -c +7 right; } >o/f", "rm $draft"]],
    ("sigterm-spares", r"""cluster 3; begin $on --no-protect --memory 128M -- sh -c 'echo up; sleep 20; echo on'
        kill -TERM ${pid[2]}; wait $client; is "$? $(xargs <log)" '0 up on'"""),
    ("sigterm-spares", r"""cluster 3; begin $on --memory 128M -- sh -c 'echo up; sleep 25; echo on'; kill -KILL ${pid[3]}; await says failovers 1
        kill -TERM ${pid[2]}; sleep 5; up 3; wait $client; is "$? $(xargs <log)" '0 up on'; wait ${pid[2]}; is $? 0"""),
    ("connection", r"""begin --nodes 4 --cpus 2 --memory 128M --forward 7001:7001 --in ../errand -- ./errand echo 7001
        victim=$(field "[n['pid'] for n in s['nodes'] if 'devices' not in n['roles']][0]")
        python3 -c 'import os, socket, threading, time
link, data, got = socket.create_connection(("127.0.0.1", 7001), 40), os.urandom(12000000), bytearray()
def send():
    for at in range(0, len(data), 30000): link.sendall(data[at:at + 30000]); time.sleep(0.01)
    link.shutdown(socket.SHUT_WR)
threading.Thread(target=send, daemon=True).start()
while piece := link.recv(99999): got += piece
assert got == data, len(got)' & caller=$!
        sleep 2; kill -STOP $client; kill -KILL $victim; sleep 14; kill -CONT $client; wait $caller || exit 1; wait -f $client; is $? 0"""),
    ("starts", r"""timeout -s KILL 60 spanvm run $three --append 'mem=8M loglevel=0' -- true; status=$?; [ $status != 137 ] || no "a kernel that panicked in silence was waited for"; true"""),
]

REMAINS = [
    ("given-up", r"""cluster 3; head -c 1M /dev/urandom >d; cp d was; begin $on --memory 128M --disk d -- sh -c "$mark; echo up; sleep 999"
        kill -KILL $client ${pid[@]}; wait; rm -r n?/disks; up 1 2 3
        for command in 'stop --force --state s' 'rm --state s' "run $on --state s --memory 128M -- true"; do spanvm $command; is "$? $command" "125 $command"; done
        spanvm rm --force --state s; is $? 0; cmp d was || exit 1; spanvm recover-disk --state s; is $? 125; cmp d was && spanvm run $on --state s --memory 128M --disk d -- true"""),
    ("given-up", r"""cluster 3; truncate -s 1M d; begin $on --memory 128M --disk d -- sh -c "$mark; echo up; sleep 999"
        refused() { timeout 40 spanvm rm $2 --state s; is "$? $1" "125 $1"; }
        refused 'with a client' --force; kill -KILL $client; wait $client; refused 'with none' --force
        nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c tcp dport 7100 tcp flags syn reject'
        refused 'out of reach' --force; nft flush ruleset; is $(field 's["state"]') running
        kill -KILL ${pid[@]}; wait; spanvm stop --force --state s; refused 'with its nodes down'
        up 1 2 3; spanvm recover-disk --state s; is "$? $(head -c 4 d)" '0 kept'"""),
    ("snapshot-kept", r"""truncate -s 1M d; begin $three --disk d -- sh -c 'echo up; sleep 5; echo on'; kill -KILL $client; wait $client; spanvm suspend --state s; is $? 0
        for flag in '' --force; do spanvm rm $flag --state s; is "$? $flag" "125 $flag"; done; is "$(spanvm resume --state s; echo $?)" $'on\n0'"""),
    ("listed", r"""export XDG_STATE_HOME=$PWD/home; listed() { spanvm list --json | python3 -c "import json, sys; print(*[run['$1'] for run in json.load(sys.stdin)['runs']])"; }
        spanvm run --state done --memory 64M -- true; idle $three; is "$(listed folder) $(listed state)" "$PWD/s running"
        kill -KILL $client; wait $client; cp -p s/run.json record
        for harm in ': >s/run.json' 'head -c 99 record >s/run.json' 'rm s/run.json; mkdir s/run.json'; do
            eval "$harm"; is "$(listed state 2>err) $(listed folder) after $harm" "unknown $PWD/s after $harm"; [ -s err ] || no "no reason was given"
        done
        rmdir s/run.json; cp -p record s/run.json; is "$(listed state)" running
        spanvm stop --force --state s; is "$(listed keeps_disk)" True; spanvm rm --state s; is "$(listed folder)" ''"""),
    ("stale-folder", r"""cluster 3; truncate -s 1M d; mkfifo go
        spanvm run $on --state s --memory 128M --disk d -- sh -c 'for age in old new; do echo $age | tee out/f | dd of=/dev/vdb conv=fsync status=none; sync; echo $age; read go; done' <>go >log & client=$!
        await grep -q old log; kill -KILL ${pid[3]}; await says failovers 1; echo >go; await grep -q new log; kill -KILL $client ${pid[@]}; wait; up 1 2
        spanvm cp --from n3 /job/out refused 2>err; is $? 125; grep 'may lack confirmed writes' err || exit 1
        spanvm cp --from n3 --stale /job/out asked && spanvm recover-disk --from n3 --stale --to asked.img; is "$? $(cat asked/f) $(head -c 3 asked.img)" '0 old old'
        cmp -n 3 d /dev/zero || exit 1; spanvm recover-disk --from n3 --from n2 --stale --to both.img; is "$? $(head -c 3 both.img)" '0 new'
        spanvm recover-disk --state s; is "$? $(head -c 3 d)" '0 new'"""),
    ("watching", r"""cluster 3; spanvm metrics $on & shows() { python3 -c 'import http.client as h; c = h.HTTPConnection("127.0.0.1:9464"); c.request("GET", "/metrics"); print(c.getresponse().read().decode())' | grep -q "^spanvm_$1"; }
        begin $on --memory 128M -- sh -c 'echo up; sleep 4'; await shows 'protected 1'; wait $client; await shows 'state{state="stopped"} 1'; shows 'lost 0' || no "a guest that ended is called lost"
        rm log; idle $on --memory 128M; await shows 'protected 1'; kill -KILL ${pid[@]}; await shows 'state{state="frozen"} 1'
        up 1 2 3; wait $client; is $? 125; sleep 3; shows 'lost 1' || no "a lost guest is not called lost" """),
    ("results", r"""spanvm run --state s $three --out o -- sh -c 'for name in a b c d; do yes $name | head -c 24M >out/$name; done' & client=$!
        until ls o/? &>/dev/null; do kill -0 $client || no "no result was seen"; sleep .01; done; kill -KILL $client; wait $client; mv o moved; mkdir o
        spanvm attach --state s || { is $? 125; rmdir o; mv moved o; spanvm attach --state s; is $? 0; }
        for name in a b c d; do yes $name | head -c 24M | cmp - o/$name || exit 1; done"""),
    ("one-client", r"""begin $three --out o -- sh -c 'echo up; sleep 8; echo a >out/a; echo on'; cp -a --sparse=always s backup
        timeout 20 spanvm attach --state backup; is $? 125; original() { nodes; cksum s/run.json; stat -c %i s/node?/disks/*/copy-*/*.img; }; was=$(original)
        timeout 20 spanvm rm --force --state backup; is "$? $(find backup -name '*.img')" '0 '; is "$(original)" "$was"
        wait $client; is "$? $(xargs <log) $(cat o/a)" '0 up on a'"""),
    ("all-told", r"""cluster 3; truncate -s 1M d; begin $on --no-protect --memory 128M --disk d -- sh -c "$mark; echo up; sleep 999"
        kill -TERM ${pid[1]} ${pid[2]}; sleep 15; is $(field 's["state"], len(s["nodes"])' | tr -d ' ') running3
        kill -TERM ${pid[3]}; for i in 1 2 3; do await bash -c "! kill -0 ${pid[$i]}"; done
        up 1 2 3; wait $client; is $? 125; spanvm recover-disk --state s; is "$? $(head -c 4 d)" '0 kept'"""),
    ("spill-scrub", r"""cluster 5 52M; spill; spoil_spill
        await bash -c "! kill -0 $victim" ; wait $victim; is $? 1; await says failovers 1; await says protected True
        kill -KILL $(holder devices); echo >go; wait $client; is "$? $(tail -1 log)" "0 $(head -1 log)" """),
    ("service", r"""spanvm init lab --cluster $(seq -s, -f 127.0.1.%g:7100 4) --node-memory 256M &>/dev/null; mkdir bin; cp $(which spanvm) bin
        setting() { sed -n "s/^$1=//p" $tree/deploy/spanvm-node.service; }; is "$(setting Restart) $(setting KillSignal)$(setting ExecStop)$(setting SuccessExitStatus)" 'on-failure '
        serve() { until $(setting ExecStart | sed "s,/usr/local/,,; s,/etc/spanvm,lab,; s,/var/lib/spanvm,n$1,") --listen 127.0.1.$1:7100 2>/dev/null; do sleep $(setting RestartSec); done; touch ended$1; }
        whole() { [ "$(field 's["protected"], len(s["nodes"]), s["failovers"]')" = "True $1 $2" ]; }; process() { sed 's/.*"pid": *\([0-9]*\).*/\1/;t;d' n$1/node.json; }
        for i in 1 2 3 4; do serve $i & await bash -c ": </dev/tcp/127.0.1.$i/7100"; done; idle $on --memory 128M; await whole 4 0
        printf '#!/bin/sh\necho $* >>%s/asked\n' $PWD >bin/systemctl; ln -s /bin/true bin/getent; chmod +x bin/systemctl; touch rootfs.ext4
        PATH=$PWD/bin:$PATH unshare -m sh -ec 'mount -t tmpfs none /run; mount -t tmpfs none /usr/share; mkdir -p /run/systemd/system /usr/share/spanvm/image
            tar -cf /usr/share/spanvm/rootfs.tar rootfs.ext4; sh $tree/deploy/debian/prerm upgrade 2; sh $tree/deploy/debian/postinst configure 1'; is "$? $(cat asked)" '0 daemon-reload'
        cp bin/spanvm bin/next; mv bin/next bin/spanvm; was=$(process 1); kill -STOP $was; await whole 3 1; kill -CONT $was; await whole 4 1; is $(process 1) $was
        kill -KILL $(process 2); await whole 4 2; kill -TERM $(process 3); await test -e ended3; await whole 3 2"""),
]

# `sealed` makes so many MiB of blocks that each end with their own CRC-32, and so all have the same one.
BLEMISHES = [
    *[("spill-mend", r"""cluster 4 64M; spill; await says protected True; files=$(spill_files 1 2 3); """ + loss + r"""
        for file in $files; do dd if=""" + source + r""" of=$file bs=4k seek=$(($(cat seed) % 512)) count=64 conv=notrunc status=none || exit 1; done
        await grep -q 'spill file is damaged' n[123]/node.log; echo >go; wait $client; is "$? $(tail -1 log) $(grep -c rollback s/events.jsonl)" "0 $(head -1 log) """ + str(len(loss[:1])) + r""""
        kill -0 ${pid[1]} && kill -0 ${pid[2]} && kill -0 ${pid[3]}""")
      for source, loss in [("/dev/urandom", ""), ("/dev/zero", ""), ("/dev/urandom", "kill -KILL ${pid[4]}")]],
    *[("lost-write", r"""cluster 4 64M; mkdir d; sealed 150 >d/old; sealed 150 >d/new; mkfifo go
        spanvm run $on --state s --memory 224M --share d -- sh -c 'mount -t tmpfs -o size=90% x /mnt
            for age in old new; do dd if=d/$age of=/mnt/f bs=1M conv=notrunc status=none; echo $age; read go; done; md5sum </mnt/f' <>go >log & client=$!
        (await grep -q old log) || await grep -q old log; sleep 2; victim=$(field 'max(s["nodes"], key=lambda n: n["dials"]["spilled_bytes"])["address"][8]')
        file=$(spill_files $victim); cat $file >before || exit 1; echo >go; (await grep -q new log) || await grep -q new log; sleep 2
        dd if=before of=$file bs=256k """ + part + r""" conv=notrunc status=none; echo >go; wait $client; is "$? $(tail -1 log)" "0 $(md5sum <d/new)"
        grep -q 'spill file is damaged' n$victim/node.log || no "nothing was noticed" """)
      for part in ["", "skip=8 seek=16 count=2"]],
    ("lost-write", r"""cluster 3; sealed 1 >old; sealed 1 >new; truncate -s 1M d; mkfifo go
        spanvm run $on --state s --memory 128M --in old --in new --disk d -- sh -c 'for age in old new; do dd if=$age of=/dev/vdb bs=1M oflag=direct conv=fsync status=none; echo $age; read go; done
            dd if=/dev/vdb bs=1M iflag=direct status=none | md5sum; echo up; sleep 999' <>go >log & client=$!
        await grep -q old log; echo >go; await grep -q new log; first=n$(field "[n['address'][8] for n in s['nodes'] if 'devices' in n['roles']][0]")
        forget() { dd if=old of=$(echo $1/disks/*/copy-*/1.img) conv=notrunc,nocreat status=none || exit 1; }
        forget $first; echo >go; await grep -q up log; is "$(sed -n 3p log)" "$(md5sum <new)"
        kill -KILL $client ${pid[@]}; wait; forget n1; forget n2
        spanvm recover-disk --from n1 --stale --to alone; is $? 125; spanvm recover-disk --from n1 --from n2 --from n3 --to all && cmp all new"""),
    ("long-boot", r"""export SPANVM_NO_GATHER=1; slow=200 cluster 4
        spanvm run $on --state s --cpus 16 --memory 256M --in ../errand -- ./errand nap 16 >log & client=$!
        await says state running; sleep 6; ! grep -q job_started s/events.jsonl || no "the boot was too short to show anything"
        kill -KILL ${pid[$(($(cat seed) % 4 + 1))]}; wait $client; is "$? $(cat log)" '0 '; ! grep 'soft lockup\|detected stall' s/console.log"""),
]

RULES = [
    ("delivered", r"""spanvm run --memory 128M --out o -- sh -c 'mkdir -p w/d; seq 99999 | tee w/f >w/d/g; ln -s ../w/f out/f; ln -s /job/w/d out/d; ln -s ../f w/d/h'; is $? 0
        for name in f d/g d/h; do seq 99999 | cmp - o/$name || exit 1; done
        for job in 'ln -s nowhere out/l' 'ln -s l out/l' 'ln -s /job out/l'; do
            rm -rf o; spanvm run --state s --memory 128M --out o -- sh -c "echo a >out/a; $job"; is "$? $(cat o/a) from $job" "125 a from $job"
            spanvm cp --state s /job/out kept; is "$? from cp after $job" "125 from cp after $job"; done"""),
    ("disk-kept", r"""for job in 'exit 3' true; do rm -rf kept; spanvm run --state s $three --out o -- sh -c "seq 9999 >beside; $job" 2>err
            grep -q spanvm: err || no "nothing was said after $job"; spanvm cp --state s /job/beside kept; is $? 0; seq 9999 | cmp - kept/beside || exit 1; done"""),
    ("disk-kept", r"""spanvm run --state s $three -- sh -c 'seq 9999 >first; exit 3'; spanvm run --state s $three -- true; is $? 0
        spanvm cp --state s/kept-* /job/first kept; is $? 0; seq 9999 | cmp - kept/first"""),
    ("append-only", r"""cluster 3; mkfifo pipe; cat pipe >log & exec 3>pipe
        spanvm run $on --state s --memory 128M -- sh -c 'echo up; for i in $(seq 500); do echo $i; sleep .01; done' >&3 & client=$!; await grep -q up log
        cp -a s backup; sleep 2; kill -KILL $client; wait $client; rm -r s; mv backup s
        for _ in 1 2; do spanvm attach --state s >&3 2>err; is $? 125; done; cat err; spanvm attach --state s 2>notices >rest; is $? 0
        (echo up; seq 500) >right; from=$(($(wc -c <right) - $(wc -c <rest))); grep -qw $from err && cat <(head -c $from log) rest | cmp - right"""),
    ("times", r"""mkdir d; touch -d @1000000000 d/f; spanvm run --state s --memory 128M --in d --out o -- sh -c 'cp -p d/f out; exit 1'
        spanvm cp --state s /job/out kept; is "$(stat -c %Y o/f kept/f | xargs)" '1000000000 1000000000'"""),
    ("same-stdin", r"""seq 2000000 >all; cp all twin; spanvm run --state s $three -- sh -c 'echo up; sleep 8; md5sum' <all >log & client=$!; await grep -q up log; kill -KILL $client; wait $client
        spanvm attach --state s >>log; is $? 125; spanvm attach --state s <twin >>log; is $? 125; cat all | spanvm attach --state s >>log; is $? 125
        kill -KILL $(holder devices); spanvm attach --state s <all >>log; is "$? $(xargs <log)" "0 up $(md5sum <all | xargs)" """),
    ("append-only", r"""cluster 4; job='for i in $(seq 1500); do echo job $i; sleep .01; done'; : >log
        (for i in $(seq 1500); do echo other $i; sleep .01; done >>log) & other=$!
        spanvm run $on --state s --memory 128M -- sh -c "$job" >>log & client=$!; await grep -q job log; RANDOM=$(cat seed); to=log
        for turn in 1 2 3 4 5 6 7 8; do sleep 1.$((RANDOM % 10)); [ $turn != 3 ] || kill -KILL $(holder devices)
            kill -$((turn % 2 ? 9 : 1)) $client; wait $client; status=$?; [ $status != 0 ] || break
            [ $status != 125 ] || { is "refused after a kill: $((turn % 2))" 'refused after a kill: 0'; to=log$turn; }
            spanvm attach --state s >>$to & client=$!; done
        wait $client; is $? 0; wait $other; seq -f 'job %g' 1500 | cmp - <(grep -hv ^other log*) && seq -f 'other %g' 1500 | cmp - <(grep ^other log)"""),
    ("append-only", r"""begin $three -- sh -c 'echo up; for i in $(seq 500); do echo $i; sleep .01; done'; sleep 1; kill -KILL $client; wait $client; cp log first; : >log
        spanvm attach --state s >>log 2>err; is "$? $(wc -c <log)" '125 0'; cat err; spanvm attach --state s >rest; is $? 0
        (echo up; seq 500) >right; from=$(($(wc -c <right) - $(wc -c <rest))); grep -qw $from err && cat <(head -c $from first) rest | cmp - right"""),
    ("generation", r"""cluster 3; truncate -s 1M d; mkfifo go
        spanvm run $on --state s --memory 128M --disk d -- sh -c 'for age in old new; do echo $age | dd of=/dev/vdb conv=fsync status=none; echo $age; read go; done' <>go >log & client=$!
        await grep -q old log; mkdir backup; cp -a --sparse=always s n? backup; echo >go; await grep -q new log; sleep 2; kill -KILL $client ${pid[@]}; wait
        mkdir newer; mv s n? newer; mv backup/* .; spanvm recover-disk --from n1 --from n2 --from n3 --to d; is $? 125; up 1 2 3
        for command in 'recover-disk --state s' 'stop --force --state s' 'cp --state s /job/out kept'; do spanvm $command; is "$? $command" "125 $command"; done
        cmp -n 3 d /dev/zero || exit 1; kill -KILL ${pid[@]}; wait; rm -r s n?; mv newer/* .; up 1 2 3; spanvm recover-disk --state s; is "$? $(head -c 3 d)" '0 new'"""),
    ("newest-proof", r"""cluster 3; truncate -s 1M d; begin $on --memory 128M --disk d -- sh -c "$mark; echo up; sleep 999"; kill -KILL $client ${pid[3]}
        spanvm exec $on -- sh -c 'echo newer | dd of=/dev/vdb conv=fsync status=none' || exit 1; kill -KILL ${pid[@]}; wait; up 3
        for command in 'stop --force --state s' 'recover-disk --state s' 'recover-disk --state s --stale' 'cp --state s /job/out kept'; do spanvm $command && no "$command took a lost node's copy"; done
        cmp -n 4 d /dev/zero || exit 1; up 1 2; spanvm recover-disk --state s; is "$? $(head -c 5 d)" '0 newer'"""),
    ("lost-ends", r"""cluster 3; truncate -s 1M d; begin $on --memory 128M --disk d -- sh -c "$mark; echo up; sleep 999"; kill -KILL ${pid[@]}; wait ${pid[@]}; up 1 2
        wait $client; is $? 125; ! cmp -s -n 4 d /dev/zero || spanvm recover-disk --state s; is "$(head -c 4 d)" kept"""),
    ("large-sync", r"""head -c 400M /dev/urandom >big
        spanvm run --nodes 3 --cpus 3 --memory 4G --scratch 1G --in big --out o --summary sum -- sh -c 'cp big out; sync'; is $? 0; cmp big o/big && grep -q '"failovers": *0' sum"""),
    ("root-kept", r"""begin $three -- bash -c 'echo up; for ((i = 1; ; i++)); do seq $i 30000 >next; sync next; mv next out/$i; sync out; echo $i; rm -f out/$((i - 5)); seq 9999 >junk$((i % 7)); done'
        await grep -qx 12 log; sleep .$(($(cat seed) % 1000)); kill -KILL $(nodes); wait $client; spanvm cp --state s /job/out kept; is $? 0
        [ $(ls kept | sort -n | tail -1) -ge $(tail -1 log) ] || no "a synced file is missing"; for i in $(ls kept); do seq $i 30000 | cmp - kept/$i || exit 1; done"""),
    ("refusals", r"""timeout 20 spanvm run --cpus 513 --memory 2G -- true; is $? 125"""),
    ("generation", r"""cluster 3; truncate -s 1M d; mkfifo go; export XDG_STATE_HOME=$PWD/home; mount -t tmpfs none /var/tmp
        spanvm run $on --state s --memory 128M --disk d -- sh -c 'for age in old new; do echo $age | dd of=/dev/vdb conv=fsync status=none; echo $age; read go; done' <>go >log & client=$!
        await grep -q old log; sleep 2; mkdir backup; cp -a --sparse=always s n? home .d.generation /var/tmp backup || exit 1
        echo >go; await grep -q new log; sleep 2; kill -KILL $client ${pid[@]}; wait
        rm -r s n? home .d.generation /var/tmp/*; mv backup/tmp/* /var/tmp; mv backup/* backup/.d.generation .
        spanvm recover-disk --from n1 --from n2 --from n3 --to d; is $? 125; up 1 2 3
        for command in 'recover-disk --state s' 'stop --force --state s' 'recover-disk --state s' 'cp --state s /job/out kept'; do spanvm $command; is "$? $command" "125 $command"; done
        cmp -n 3 d /dev/zero || exit 1; spanvm recover-disk --state s --stale --to asked; is "$? $(head -c 3 asked)" '0 old'"""),
    ("removed-folders", r"""cluster 3; truncate -s 1M d; mkfifo go
        spanvm run $on --state s --memory 128M --disk d -- sh -c "$mark; echo a >out/a; sync; echo up; read go; while :; do date >f; sync; done" <>go >log & client=$!
        await grep -q up log; rm -rf n?; echo >go; wait $client; is $? 125; kill -KILL ${pid[@]}; wait; up 1 2 3
        spanvm cp --state s /job/out kept; is "$? $(cat kept/a)" '0 a'; ! cmp -s -n 4 d /dev/zero || spanvm recover-disk --state s; is "$(head -c 4 d)" kept"""),
    ("rack", r"""cluster 3; begin $on --memory 128M -- bash -c 'trap "echo told" TERM; echo up; sleep 8 & wait; echo on'
        kill -TERM $client; sleep 1; kill -TERM ${pid[@]}; wait $client; is $? 75; wait; up 1 2 3; spanvm resume --state s >>log; is "$? $(xargs <log)" '0 up on'"""),
    ("disk-kept", r"""spanvm run --state s $three --out o -- sh -c 'seq 9999 >beside; : >out/log' 2>err
        grep -q spanvm: err || no "nothing was said"; spanvm cp --state s /job/beside kept; is $? 0; seq 9999 | cmp - kept/beside"""),
]

ESCAPES = [
    ("no-escape", r"""cluster 1; cp lab/cluster.toml before; key=$(cat lab/keys/* | md5sum); name=$(cd lab/keys; ls | head -1)
        begin $on --memory 128M -- sh -c "mkdir -p out/lab/keys out/s; echo evil | tee out/lab/cluster.toml out/lab/keys/$name out/s/run.json; echo up; sleep 999"
        intact() { cmp before lab/cluster.toml && is "$(cat lab/keys/* | md5sum)" "$key" && ! grep -q '^evil' s/run.json || no "$1 replaced a file of spanvm's"; }
        spanvm cp $on --state s /job/out .; intact "cp of a running guest"; spanvm stop --force --state s; sleep 1; spanvm cp $on --state s /job/out .; intact "cp of a kept disk" """),
    *[("no-escape", r"""mkdir -p o/deep far; echo safe >far/victim; ln -s ../../far o/deep/way
        spanvm run --memory 64M --out o --summary o/sum -- sh -c 'cd out; mkdir -p deep; """ + targets + r"""ln -s deep/way/victim through; ln -s deep/way/victim sum; ln -s . self; ln -s self/../far/victim up'
        is "$(cat far/victim)" safe; for link in through up sum.from-guest; do [ "$(cat o/$link 2>/dev/null)" != safe ] || no "the link $link leads out"; done""")
      for targets in ["", "mkdir deep/way ../far; echo evil | tee deep/way/victim ../far/victim; "]],
    ("no-escape", r"""mkdir -m 700 o o/private; umask 077; spanvm run --memory 64M --out o -- sh -c 'mkdir -m 777 out/private; chmod 777 out'; is "$(stat -c %a o o/private | xargs)" '700 700'"""),
    ("share-confined", r"""echo given >f; echo secret >far
        spanvm run --state s --memory 64M --share f --out . -- sh -c 'echo secret >out/far; ln -s far out/f'; is "$(cat f)" given"""),
    ("key-kept", r"""cluster 1; mkdir e; ln -s ../lab e/lab
        for given in '--in lab' '--in e' '--share lab'; do
            spanvm run $on --memory 64M $given -- sh -c 'find -L . -type f -exec cat {} +' >seen; ! grep -qF "$(sed -n 2p lab/keys/* | head -1)" seen || no "$given gave the key"; sleep 1
        done"""),
    ("foreign-folder", r"""mkdir theirs; chown 12345 theirs; mkdir -m 777 open; mkdir -m 700 listed
        python3 -c 'import os, struct
os.setxattr("listed", "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *row) for row in [(1, 7, -1), (2, 7, 12345), (4, 0, -1), (16, 7, -1), (32, 0, -1)]))' || exit 1
        for folder in theirs open listed; do for command in "init $folder --cluster 127.0.0.1:7100" "keygen $folder" "run --memory 64M --state $folder -- true" "node --listen 127.0.0.1:0 --keys k --state $folder"; do
            [ -e k ] || spanvm keygen k; timeout 20 spanvm $command; is "$? $command" "125 $command"; done; done"""),
    ("confinement", r"""idle $three; sleep 999 & victim=$!; pids=$(nodes); kill -KILL $client; wait $client
        sed -i "s/\"pid\": *[0-9]*/\"pid\": $victim/" s/node1/node.json; spanvm stop --force --state s; sleep 1; grep -q '^State:.S' /proc/$victim/status || no "a process that a node named was signalled" """),
    ("metrics-port", r"""idle $three; spanvm metrics --state s & await bash -c ': </dev/tcp/127.0.0.1/9464'; is "$(ss -Hltn | grep -vc ' 127\.0\.0\.1:')" 0"""),
]


def settle(setting, cases):
    """Runs two at a time. Each has its own processes, mounts and loopback."""
    path = f"{Path(setting.spanvm).parent}:{os.environ['PATH']}:/usr/sbin"
    sh(f"riscv64-linux-gnu-gcc -O2 -static -o errand {Path(__file__).parent}/errand.c")

    def one(number, seed):
        (promise, script), folder, said = cases[number], Path(f"case{number}").resolve(), setting.logs / f"case{number}.log"
        folder.mkdir(), (folder / "seed").write_text(str(seed))
        with open(said, "w") as log:
            status = subprocess.run(["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child", "timeout", "180", "bash", "-c", "ip link set lo up\n" + PRELUDE + HELPERS + script],
                                    cwd=folder, env={**os.environ, "PATH": path, "tree": str(Path(__file__).resolve().parents[2])}, stdin=subprocess.DEVNULL, stdout=log, stderr=log).returncode
        setting.record.fact(promise, status == 0, f"case {number} gave {status}: {said.read_text(errors='replace')[-200:]!r}")
        if status:
            subprocess.run(f"tail -n 60 $(find . -name node.log) >{said}.nodes 2>&1 </dev/null", shell=True, cwd=folder)
        shutil.rmtree(folder, ignore_errors=True)

    seeds = [setting.random.randrange(1 << 30) for _ in cases]
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda number: one(number, seeds[number]), setting.cases or range(len(cases))))


answers, mishaps, endings, remains, escapes, blemishes, rules = (lambda setting, cases=cases: settle(setting, cases) for cases in (ANSWERS, MISHAPS, ENDINGS, REMAINS, ESCAPES, BLEMISHES, RULES))
