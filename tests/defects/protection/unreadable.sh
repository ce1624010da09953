# shellcheck shell=bash
# Six nodes whose guest keeps its second parity in their folders. Node 4's disk takes that parity, and fails every read of it, unless CONTROL is set.
command -v strace >/dev/null || exit 2
end_all() { for i in "${!pids[@]}"; do down "$i"; done; }
unready() { end_all; echo "$*"; exit 2; }
is_ready() { grep -q filled log && [ "$(status s survives)" = 2 ]; }
"${spanvm:?}" init lab --cluster "$(seq -s, -f "${net:?}.%g:7100" 6)" --node-memory 96M &>/dev/null || exit 2
up 1 2 3 4 5 6
"$spanvm" run --config lab/cluster.toml --state s --cpus 6 --memory 256M --kernel "${toy:?}" --append "test=fill bytes=36M linger=900" >log 2>notices &
pids[0]=$!
(await is_ready) || unready "the guest never survived two losses: $(tail -n 1 notices)"
file=$(find "/proc/${pids[4]}/fd" -lname '*/parity*' -printf %l -quit)
[ -n "$file" ] || unready "no file has the parity"
[ -n "$CONTROL" ] && fault='delay_enter=1' || fault='error=EIO'
strace -qq -f -o /dev/null -P "${file% (deleted)}" -P "$file" -e trace=pread64 -e "inject=pread64:$fault" -p "${pids[4]}" 2>/dev/null &
pids[9]=$!
sleep 3
