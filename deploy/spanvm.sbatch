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
# Before the time limit the guest is suspended, and the job is put back in the queue for the same servers, whose disks
# have the snapshot. With SPANVM_SHARED_SCRATCH=1, SPANVM_SCRATCH is one folder that all servers see, and any will do.
# SPANVM_RESUME=spanvm-JOB has a new job go on with the guest that another left suspended. Of its arguments, only
# --new-stdin and --moved then count, and go to `spanvm resume`.
#
#SBATCH --job-name spanvm
#SBATCH --exclusive
#SBATCH --mem 0
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode append

set -euo pipefail

spanvm=${SPANVM:-spanvm}
first_port=${SPANVM_PORT:-7100}
folder=$(realpath -ms "${SPANVM_RESUME:-spanvm-$SLURM_JOB_ID}")
is_resuming=${SPANVM_RESUME:-}
[ "${SLURM_RESTART_COUNT:-0}" = 0 ] || [ ! -e "$folder/state/run.json" ] || is_resuming=1
patience_s=120
suspend_s=${SPANVM_SUSPEND_SECONDS:-600}

say() { echo "spanvm.sbatch: $*" >&2; }

[[ $suspend_s =~ ^[1-9][0-9]{0,8}$ ]] || { say "SPANVM_SUSPEND_SECONDS must be a number of seconds, such as 1800"; exit 125; }

# The folder's name is easy to foresee, and whoever can write in it chooses the key and the folders that are removed below.
if [ -e "$folder" ] || [ -L "$folder" ]; then
    open=$(find "$folder" -maxdepth 1 \( ! -uid "$(id -u)" -o -samefile "$folder" -perm /022 \) -print -quit)
    [ -z "$open" ] || { say "$open is a link, or another user has it or can write in it"; exit 125; }
fi

[ -z "$is_resuming" ] || [[ -e $folder/scratch && -e $folder/state/run.json ]] || { say "$folder holds no job to resume"; exit 125; }
[ ! -e "$folder/state/client.lock" ] || flock --shared --wait 5 "$folder/state/client.lock" true || { say "another job runs the guest in $folder"; exit 125; }

# A job that was requeued still has the arguments of `spanvm run`.
resume_flags=()
for argument; do
    case $argument in
    --) break ;;
    --new-stdin | --moved) resume_flags+=("$argument") ;;
    -d | --detach) say "--detach cannot be used here, since the nodes end with this script"; exit 125 ;;
    esac
done

is_at_stage() { grep -qs "\"stage\": \"$1\"" "$folder/state/run.json"; }
record_version() { stat -c '%i %z' "$folder/state/run.json" 2>/dev/null || :; }
first_version=$(record_version)

# fact SERVER NAME: prints one of the things that Slurm knows of a server.
fact() { scontrol show node "$1" | grep -oP "\b$2=\K\S+"; }

# Followed by a server and a command. Each has a step of its own, so the loss of one server touches no other's.
on=(srun --nodes 1 --ntasks 1 --overlap --whole --cpu-bind none --quiet --input none --nodelist)

# scratch_of RANK: a node's folder, which takes its replica of the guest's disks and its share of a snapshot.
scratch_of() {
    if [ -n "${SPANVM_SHARED_SCRATCH:-}" ]; then echo "$scratch-$1"; else echo "$scratch-${servers[$1]}"; fi
}

# keep_node RANK: starts a node again whenever it dies, and it then joins by itself. A drained node exits with 0.
keep_node() {
    local server=${servers[$1]} address=${addresses[$1]} step=
    local memory_mib=${SLURM_MEM_PER_NODE:-0}
    [ "$memory_mib" != 0 ] || memory_mib=$(fact "$server" RealMemory)
    trap '[ -z "$step" ] || kill "$step"; wait; exit' TERM
    while :; do
        "${on[@]}" "$server" "$spanvm" node --config "$folder/cluster.toml" --listen "$address" \
            --state "$(scratch_of "$1")" --server-memory "${memory_mib}M" \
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

# Prints the seconds until the job's time limit. It fails if there is none, or Slurm does not answer.
seconds_left() {
    # The id of an array's last task also names the whole array.
    local left
    left=$(squeue --noheader --jobs "$SLURM_JOB_ID" --format '%A %T %L' | sed -n "s/^$SLURM_JOB_ID RUNNING //p")
    [[ $left =~ ^(([0-9]+)-)?(([0-9]+):)?([0-9]+):([0-9]+)$ ]] || return
    local part=("${BASH_REMATCH[@]}")
    echo $((((10#0${part[2]} * 24 + 10#0${part[4]}) * 60 + 10#${part[5]}) * 60 + 10#${part[6]}))
}

# Sends this script USR1 before the time limit, which Slurm would do only under sbatch. The limit can change, so it asks each minute.
# A job that is shorter than suspend_s runs for half of its time.
watch_time_limit() {
    local left_s limit_s='' wait_s
    trap 'kill $(jobs -p) || :; exit' TERM
    while kill -0 "$client"; do
        if left_s=$(seconds_left); then
            [ -n "$limit_s" ] || [ "$left_s" -gt "$suspend_s" ] || suspend_s=$((left_s / 2))
            limit_s=$((SECONDS + left_s))
        fi
        wait_s=60
        [ -z "$limit_s" ] || wait_s=$((limit_s - suspend_s - SECONDS))
        [ "$wait_s" -gt 0 ] || { kill -USR1 $$; return; }
        sleep $((wait_s < 60 ? wait_s : 60)) &
        wait $!
    done
}

# A guest that cannot be suspended is ended, while the nodes are still there to give back its results and --disk.
handle_time_limit() {
    [ -z "$is_out_of_time" ] || return 0
    is_out_of_time=1
    # A client that has only just been started may resume the guest after a suspend that found nothing to do.
    while "$spanvm" suspend --state "$folder/state"; do
        sleep 0.5
        kill -0 "$client" 2>/dev/null || return 0
    done
    kill -TERM "$client" 2>/dev/null || :
}

# Slurm ends this script when it takes the job back, and lets only a waiting job be tied to servers.
requeue() {
    trap '' TERM
    if [ -n "${SPANVM_SHARED_SCRATCH:-}" ]; then
        scontrol requeue "$SLURM_JOB_ID"
    elif ! scontrol update JobId="$SLURM_JOB_ID" JobName="${SLURM_JOB_NAME:-spanvm}" 2>/dev/null; then
        # Slurm takes no change to a job that has lost a server, not even its release. On the wrong servers it exits, and names the right ones.
        say "the job is not tied to $SLURM_JOB_NODELIST"
        scontrol requeue "$SLURM_JOB_ID"
    else
        scontrol requeuehold "$SLURM_JOB_ID" || return
        scontrol update JobId="$SLURM_JOB_ID" ReqNodeList="$SLURM_JOB_NODELIST" || say "the job is not tied to $SLURM_JOB_NODELIST"
        scontrol release "$SLURM_JOB_ID"
    fi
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
cluster=$(IFS=,; echo "${names[*]}")
if [ -e "$folder/scratch" ] && [ -n "$is_resuming${SLURM_RESTART_COUNT:-}" ]; then
    # The key stays, and the addresses may be new.
    rm -rf "$folder/next"
    "$spanvm" init "$folder/next" --cluster "$cluster" >/dev/null
    mv "$folder/next/cluster.toml" "$folder/"
    rm -r "$folder/next"
else
    "$spanvm" init "$folder" --cluster "$cluster" >/dev/null
    echo "${SPANVM_SCRATCH:-/var/tmp}/spanvm-$SLURM_JOB_ID-$SRANDOM" >"$folder/scratch"
fi
scratch=$(<"$folder/scratch")
mapfile -t addresses < <(grep -oP '^ +"\K[^"]+' "$folder/cluster.toml")

keepers=()
trap stop_nodes EXIT
for rank in "${!servers[@]}"; do
    keep_node "$rank" &>>"$folder/${servers[rank]}.log" &
    keepers+=($!)
done
for address in "${addresses[@]}"; do
    wait_for_node "$address"
done

verb=run
if [ -n "$is_resuming" ]; then
    verb=resume
    set -- "${resume_flags[@]}"
fi
# The client has a session of its own, so that it hears Ctrl-C once, through the trap: a second signal would force.
setsid "$spanvm" "$verb" --config "$folder/cluster.toml" --state "$folder/state" "$@" <&0 &
client=$!
trap 'kill -TERM "$client"' TERM INT
is_out_of_time=
trap handle_time_limit USR1
watch_time_limit &>/dev/null &
keepers+=($!)
status=0
while kill -0 "$client" 2>/dev/null; do
    wait "$client" || :
done
wait "$client" || status=$?
trap '' USR1

# A client that met an error leaves the guest waiting, and the nodes end with this job.
if is_at_stage Started; then
    [ "$status" != 0 ] || status=125
    timeout "$suspend_s" "$spanvm" suspend --state "$folder/state" || :
fi
if is_at_stage Suspended; then
    stop_nodes
    # The run's record is new only if the guest has run in this job.
    [ "$(record_version)" = "$first_version" ] || echo "$SLURM_JOB_NODELIST" >"$folder/servers"
    if [ -n "$is_out_of_time" ] && requeue; then
        say "the guest is suspended, and the job is back in the queue"
    else
        say "the snapshot stays in $scratch-* on $(cat "$folder/servers" 2>/dev/null || echo "its last job's servers"): a job there with SPANVM_RESUME=$folder goes on from it"
    fi
    exit "$status"
fi

# Results that did not reach --out are on the servers' own disks, which the user can reach only during this job.
keep_replicas=
if grep -qs '"holds_results": true' "$folder/state/run.json"; then
    keep_replicas=1
    "$spanvm" cp --state "$folder/state" /job/out "$folder/out" && say "what was in /job/out is now in $folder/out"
fi
# Until a run has ended, its replicas may be the only copies of what it wrote to --disk.
[ ! -e "$folder/state/run.json" ] || is_at_stage Ended || keep_replicas=1
stop_nodes

if [ -n "$keep_replicas" ]; then
    say "the nodes' replicas stay in $scratch-* on each server, for \`spanvm cp --from\` and \`spanvm recover-disk --from\`"
else
    # Only spanvm frees a replica or a share, so a folder that still has one stays.
    # shellcheck disable=SC2016
    remove='for kept in "$0"/disks/*/copy-*/seal.json "$0"/disks/*/share; do [ ! -e "$kept" ] || exit; done; rm -rf "$0"'
    for rank in "${!servers[@]}"; do
        "${on[@]}" "${servers[rank]}" --immediate=10 sh -c "$remove" "$(scratch_of "$rank")" &>>"$folder/cleanup.log" ||
            say "$(scratch_of "$rank") stays on ${servers[rank]}"
    done
fi
exit "$status"
