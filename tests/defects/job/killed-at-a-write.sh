# For scripts that kill a client at its first write to `log`. The job has ended, so after `afresh` a client gets the same large pieces of `expected`.
. "$(dirname "$0")/../common.sh"
seq -f 'result %.0f' 20000 >expected
"$spanvm" run --state ended --detach -- seq -f 'result %.0f' 20000 >/dev/null && "$spanvm" attach --state ended >/dev/null || exit 2
afresh() { rm -f ended/streams/*.shown* && : >log; }
attach() { "$spanvm" attach --state ended; }
traced() { strace -D -f -o trace -P "$(realpath "$1")" -e trace="${2%%:*}" -e inject="$2" "$spanvm" attach --state ended & }
killed() { wait $!; [ $? = 137 ] || exit 2; } 2>/dev/null
# The journal names the write, and none of it is made.
kill_before_the_write() { traced log write,pwritev2:error=EIO:signal=KILL; killed; }
kill_as_the_write_returns() { traced log fdatasync:error=EIO:signal=KILL:when=2; killed; }
afresh
