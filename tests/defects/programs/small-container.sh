# Makes `box`, an unpacked container with the guest's BusyBox, and `box.tar`, as `docker export` would write it.
"${spanvm:?}" run --memory 256M --out box -- sh -ec '
    cd out; mkdir -p bin lib/riscv64-linux-gnu etc opt root tmp
    cp /usr/bin/busybox bin; cp /lib/ld-linux-riscv64-lp64d.so.1 lib
    cp /lib/riscv64-linux-gnu/libc.so.6 /lib/riscv64-linux-gnu/libresolv.so.2 lib/riscv64-linux-gnu
    for name in $(busybox --list); do [ $name = busybox ] || ln -s busybox bin/$name; done
    echo "NAME=box" >etc/os-release' && tar -C box -cf box.tar . || exit 2
