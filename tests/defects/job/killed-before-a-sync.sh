# For scripts that need a running job whose log has output that is not synced.
. "$(dirname "$0")/../common.sh"
# kill_before_a_sync LOG: the job's folder is `s`, and its stdin is the named pipe `gate`.
kill_before_a_sync() {
    rm -f ready tracer
    "$spanvm" run --state s -- sh -c 'echo ready >&2; read go; seq 5000; cat' <>gate >>"$1" 2>ready &
    local client=$!
    await grep -q ready ready
    strace -f -p $client -o trace -P "$(realpath "$1")" -e trace=fdatasync -e inject=fdatasync:error=EIO:signal=KILL 2>tracer &
    await grep -q attached tracer
    echo 1<>gate
    wait $client $! 2>/dev/null
}
