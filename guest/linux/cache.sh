# A cache of folders, each named after everything that went into it. Sourced by the build scripts.
#
# An entry appears whole or not at all, and two builds that want the same entry make it once.

cache=${XDG_CACHE_HOME:-$HOME/.cache}/spanvm

say() { echo "${0##*/}: $*" >&2; }
die() { say "$*"; exit 1; }

# Prints a short digest of standard input.
digest() { sha256sum | cut -c1-16; }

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
        trap 'rm -rf "$entry.scratch"' EXIT
        (cd "$entry.scratch"; "$@" >&2)
        mv "$entry.scratch/result" "$entry"
    fi
    echo "$entry"
)

# publish FILE FOLDER: copies a file, holes kept, so that no reader sees half of it.
publish() {
    local target=$2/${1##*/}
    cp --sparse=always "$1" "$target.partial"
    mv "$target.partial" "$target"
}
