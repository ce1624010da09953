//! Works out the build id: a hash of the sources that the program is built from.
//!
//! It needs no repository, counts what is not committed, and is the same on every server that builds those sources.

use std::fs;
use std::path::{Path, PathBuf};

fn main() {
    // The checks only drive or judge nodes.
    let layers = children(Path::new("../..")).filter(|layer| !layer.ends_with("checks"));
    let crates = layers.flat_map(|layer| children(&layer).collect::<Vec<_>>());
    let sources = crates.map(|path| path.join("src")).filter(|path| path.is_dir());
    // FNV-1a, since the standard library's hash may change with the compiler.
    let mut hash = 0x811c_9dc5_u32;
    for path in sources.chain(["../../../Cargo.lock".into()]) {
        println!("cargo::rerun-if-changed={}", path.display());
        for byte in contents(&path) {
            hash = (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
        }
    }
    println!("cargo::rustc-env=BUILD_ID={hash:08x}");
}

/// A file, or all the sources in a folder. What an editor leaves among them does not count.
fn contents(path: &Path) -> Vec<u8> {
    if !path.is_dir() {
        return fs::read(path).expect("the sources can be read");
    }
    let is_source =
        |path: &PathBuf| path.is_dir() || path.is_file() && path.extension() == Some("rs".as_ref());
    children(path).filter(is_source).flat_map(|path| contents(&path)).collect()
}

fn children(folder: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(folder).expect("the sources can be listed");
    let mut paths: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
    paths.sort();
    paths.into_iter()
}
