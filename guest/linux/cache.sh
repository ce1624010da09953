# A cache of folders, each named after everything that went into it. Sourced by the build scripts.
#
# An entry appears whole or not at all, and two builds that want the same entry make it once.

cache=${XDG_CACHE_HOME:-$HOME/.cache}/spanvm

wipe() { [ ! -t 2 ] || printf '\r\e[K' >&2; }
say() { wipe; echo "${0##*/}: $*" >&2; }
die() { say "$*"; exit 1; }

# Prints a short digest of standard input.
digest() { sha256sum | cut -c1-16; }

# About how many object files kernel.config makes.
kernel_objects=1000

# show_progress FOLDER PID: on a terminal, keeps one line about a scratch folder for as long as a process lives.
show_progress() {
    local name=${1##*/} full=██████████████████████████████ empty=░░░░░░░░░░░░░░░░░░░░░░░░░░░░░░ percent bar=''
    SECONDS=0
    while [ -t 2 ] && sleep 1 && kill -0 "$2" 2>/dev/null; do
        if [[ $name = kernel-* ]]; then
            percent=$((100 * $(find "$1" -name '*.o' 2>/dev/null | wc -l || true) / kernel_objects))
            percent=$((percent < 99 ? percent : 99))
            bar="$(LC_ALL=C.UTF-8; echo "${full::percent * 3 / 10}${empty:percent * 3 / 10}") $percent%, "
        fi
        printf '\r\e[Kmaking the %s: %s%d s\r' "${name%%-*}" "$bar" $SECONDS
    done
}

# cached NAME MAKER [ARGUMENT…]: prints the entry's path. If it is missing, MAKER runs first in a scratch
# folder, and what it leaves in ./result becomes the entry.
cached() (
    entry=$cache/$1
    shift
    mkdir -p "$cache"
    exec 9>"$entry.lock"
    flock 9
    if [ ! -d "$entry" ]; then
        rm -rf "$entry.scratch"
        mkdir -p "$entry.scratch/result"
        builder=$BASHPID
        show_progress "$entry.scratch" $builder >&2 9>&- &
        trap 'kill $(jobs -pr) 2>/dev/null || true; wipe; rm -rf "$entry.scratch"' EXIT
        (cd "$entry.scratch"; "$@" >&2)
        mv "$entry.scratch/result" "$entry"
        wipe
    fi
    echo "$entry"
)

# publish FILE FOLDER: copies a file, holes kept, so that no reader sees half of it.
publish() {
    local target=$2/${1##*/}
    # Either name may be another user's link.
    cp -T --remove-destination --sparse=always "$1" "$target.partial"
    mv -T "$target.partial" "$target"
}
