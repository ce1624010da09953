# Lays folders over the guest's root, which is ./tree. Sourced after cache.sh.
#
# The tree's links are meant for the guest, and would lead the host to its own files. So no path that is written has a link in it.

# in_tree PATH: prints where the guest would end up, as a path with no link in it.
in_tree() {
    local rest=$1/ found='' name target links=0
    while [ -n "$rest" ]; do
        name=${rest%%/*} rest=${rest#*/}
        if [ "$name" = .. ]; then
            found=${found%/*}
        elif [ -z "$name" ] || [ "$name" = . ]; then
            continue
        elif [ -L "tree$found/$name" ]; then
            ((++links <= 40)) || die "the links at $1 go round in a circle"
            target=$(readlink "tree$found/$name")
            [[ $target != /* ]] || found=''
            rest=$target/$rest
        else
            found+=/$name
        fi
    done
    echo "$found/"
}

# lay FOLDER [PLACE]: merges a folder into the tree. PLACE is what in_tree has printed.
lay() (
    shopt -s dotglob nullglob inherit_errexit
    for entry in "$1"/*; do
        path=${2:-/}${entry##*/}
        if [[ -d $entry && ! -L $entry && (-d tree$path || -L tree$path) ]]; then
            place=$(in_tree "$path")
            mkdir -p "tree$place"
            lay "$entry" "$place"
        else
            rm -df "tree$path" || die "the image has a folder at $path, where a file is to go"
            cp -RPT --preserve=mode,timestamps,links "$entry" "tree$path"
        fi
    done
)
