//! Builds the guest's runner into this crate, so that the two ends of the job protocol always match.

use std::env;
use std::path::Path;
use std::process::Command;

const GUEST: &str = "../../../guest/linux";

fn main() {
    for source in ["build-initramfs", "initramfs", "runner"] {
        println!("cargo::rerun-if-changed={GUEST}/{source}");
    }
    let out = Path::new(&env::var_os("OUT_DIR").expect("cargo sets this")).join("initramfs");
    let built = Command::new(format!("{GUEST}/build-initramfs")).arg(out).status();
    assert!(
        built.is_ok_and(|status| status.success()),
        "cannot build the guest's runner: `make packages` installs its compiler"
    );
}
