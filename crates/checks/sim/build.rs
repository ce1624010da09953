//! Builds the simulated guest, plain, with sweeps, with clearing, with filling, with a program and with devices, the guest with threads, and the guest of the tests of fairness.

use std::env;
use std::path::PathBuf;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=guest");
    build("guest.elf", &["-DSWEEPS=0", "guest/guest.c"]);
    build("sweeping.elf", &["-DSWEEPS=1", "guest/guest.c"]);
    build("clearing.elf", &["-DSWEEPS=0", "-DCLEARS", "guest/guest.c"]);
    build("filling.elf", &["-DSWEEPS=0", "-DFILLS", "guest/guest.c"]);
    build("streaming.elf", &["-DSWEEPS=0", "-DFILLS", "-DSTREAMS", "guest/guest.c"]);
    build("scattering.elf", &["-DSWEEPS=0", "-DSCATTERS", "guest/guest.c"]);
    build("exchanging.elf", &["-DSWEEPS=0", "-DEXCHANGES", "guest/guest.c"]);
    build("threads.elf", &["-DCALLS=0", "-fno-jump-tables", "guest/threads.c"]);
    build("calling.elf", &["-DCALLS=1", "-fno-jump-tables", "guest/threads.c"]);
    build("trapping.elf", &["-DCALLS=0", "-DTRAPS", "-fno-jump-tables", "guest/threads.c"]);
    build("rivals.elf", &["guest/rivals.S"]);
}

fn build(name: &str, sources: &[&str]) {
    let elf = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR")).join(name);
    let flags = "-O2 -Wall -Wextra -Werror -march=rv64gc -mcmodel=medany -mno-relax -ffreestanding -fno-pie \
                 -nostdlib -static -Wl,--build-id=none,--no-warn-rwx-segments -T guest/guest.ld -o";
    run(Command::new("riscv64-linux-gnu-gcc").args(sources).args(flags.split_whitespace()).arg(&elf));
    run(Command::new("riscv64-linux-gnu-objcopy")
        .args(["-O", "binary"])
        .arg(&elf)
        .arg(elf.with_extension("bin")));
}

fn run(command: &mut Command) {
    let status = command.status().expect("the RISC-V compiler is installed, as `make` sees to");
    assert!(status.success(), "{command:?} failed");
}
