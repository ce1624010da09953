# Lays out an installed spanvm in ./installed, whose `image build` makes no kernel or emulator, and has a cache of its own, with the user's downloads in it.
tree=${spanvm%/target/*} builder=installed/share/spanvm/builder
mkdir -p installed/bin $builder cache/spanvm && cp "$spanvm" installed/bin || exit 2
cp -r "$tree"/guest/linux/{build*,*.sh,installer,overlay} "$tree/build/guest/qemu-x86_64" $builder || exit 2
printf '#!/bin/sh\necho "%s"\n' "$SPANVM_IMAGE" | install /dev/stdin $builder/find-kernel
# Another script may be making an entry.
for entry in "${XDG_CACHE_HOME:-$HOME/.cache}"/spanvm/{packages,readers,x86}-*; do
    [[ $entry = *.scratch ]] || cp -a "$entry" cache/spanvm || exit 2
done
export XDG_CACHE_HOME=${folder:?}/cache
spanvm=$folder/installed/bin/spanvm
