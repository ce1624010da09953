#!/bin/bash
# Runs one guest across the servers of a Slurm job. Its arguments go to `spanvm run`:
#
#   sbatch --nodes 10 deploy/spanvm.sbatch --cpus 384 --memory 1.5T --in reads.fa --out result -- COMMAND…
#
# This script is the guest's client, and Slurm ends a batch job whose first server dies. To outlive that one too, run
# the script on the login server:
#
#   salloc --nodes 10 --exclusive --mem 0 --no-kill deploy/spanvm.sbatch --cpus 384 …
#
# Every server must see the current folder. The job's keys, state and logs are in spanvm-JOB there.
#
#SBATCH --job-name spanvm
#SBATCH --exclusive
#SBATCH --mem 0
#SBATCH --no-kill
#SBATCH --no-requeue
#SBATCH --signal B:TERM@300

set -euo pipefail

spanvm=${SPANVM:-spanvm}
first_port=${SPANVM_PORT:-7100}
# On each server's own disk: it takes the replicas of the guest's disks.
scratch=${SPANVM_SCRATCH:-/var/tmp}/spanvm-$SLURM_JOB_ID-$SRANDOM
folder=$PWD/spanvm-$SLURM_JOB_ID
patience_s=120

say() { echo "spanvm.sbatch: $*" >&2; }

# fact SERVER NAME: prints one of the things that Slurm knows of a server.
fact() { scontrol show node "$1" | grep -oP "\b$2=\K\S+"; }

# Followed by a server and a command. Each has a step of its own, so the loss of one server touches no other's.
on=(srun --nodes 1 --ntasks 1 --overlap --whole --cpu-bind none --quiet --input none --nodelist)

# keep_node RANK: starts a node again whenever it dies, and it then joins by itself. A drained node exits with 0.
keep_node() {
    local server=${servers[$1]} address=${addresses[$1]} step=
    local memory_mib=${SLURM_MEM_PER_NODE:-0}
    [ "$memory_mib" != 0 ] || memory_mib=$(fact "$server" RealMemory)
    trap '[ -z "$step" ] || kill "$step"; wait; exit' TERM
    while :; do
        "${on[@]}" "$server" "$spanvm" node --config "$folder/cluster.toml" --listen "$address" \
            --state "$scratch-$1" --server-memory "${memory_mib}M" \
            ${SPANVM_NODE_MEMORY:+--node-memory "$SPANVM_NODE_MEMORY"} &
        step=$!
        wait "$step" && return
        sleep 5
    done
}

stop_nodes() {
    trap - EXIT
    kill "${keepers[@]}" 2>/dev/null || :
    wait
}

wait_for_node() {
    until (: <>"/dev/tcp/${1%:*}/${1##*:}") 2>/dev/null; do
        [ "$SECONDS" -lt "$patience_s" ] || { say "no node listens at $1: see the logs in $folder"; exit 125; }
        sleep 0.5
    done
}

mapfile -t servers < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
names=()
for rank in "${!servers[@]}"; do
    names+=("$(fact "${servers[rank]}" NodeAddr):$((first_port + rank))")
done
"$spanvm" init "$folder" --cluster "$(IFS=,; echo "${names[*]}")" >/dev/null
mapfile -t addresses < <(grep -oP '^ +"\K[^"]+' "$folder/cluster.toml")

keepers=()
trap stop_nodes EXIT
for rank in "${!servers[@]}"; do
    keep_node "$rank" &>"$folder/${servers[rank]}.log" &
    keepers+=($!)
done
for address in "${addresses[@]}"; do
    wait_for_node "$address"
done

# The warning of the time limit goes to COMMAND, while the nodes are still there to give back its results and --disk.
# The client has a session of its own, so that it hears Ctrl-C once, through the trap: a second signal would force.
setsid "$spanvm" run --config "$folder/cluster.toml" --state "$folder/state" "$@" <&0 &
client=$!
trap 'kill -TERM "$client"' TERM INT
status=0
while kill -0 "$client" 2>/dev/null; do
    wait "$client" || :
done
wait "$client" || status=$?

# Results that did not reach --out are on the servers' own disks, which the user can reach only during this job.
keep_replicas=$((status == 125))
if grep -qs '"holds_results": true' "$folder/state/run.json"; then
    keep_replicas=1
    "$spanvm" cp --state "$folder/state" /job/out "$folder/out" && say "what was in /job/out is now in $folder/out"
fi
stop_nodes

if [ "$keep_replicas" = 1 ]; then
    say "the nodes' replicas stay in $scratch-* on each server: \`spanvm cp --from\` reads the job's files from them"
else
    for rank in "${!servers[@]}"; do
        "${on[@]}" "${servers[rank]}" --immediate=10 rm -rf "$scratch-$rank" &>>"$folder/cleanup.log" ||
            say "$scratch-$rank stays on ${servers[rank]}"
    done
fi
exit "$status"
