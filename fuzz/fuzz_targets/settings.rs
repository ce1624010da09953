//! What a user writes is understood or refused: a cluster file, a key file, and the values of flags.

#![no_main]

#[allow(dead_code)]
#[path = "../../crates/tools/cli/src/cluster_file.rs"]
mod cluster_file;
mod damage;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use clap::{Command, arg, value_parser};
use damage::{Edit, damaged};
use spanvm_client::{NodeName, Size};
use spanvm_forward::Forward;
use spanvm_transport::Keys;

const CLUSTER: &[u8] =
    b"cluster = ['a:1', \"b:2\"] # nodes\nkeys = 'keys'\n[run]\ncpus = 4\ninterpret = true\n";

static KEY: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let file = tempfile::NamedTempFile::new().unwrap();
    Keys::generate().save(file.path()).unwrap();
    fs::read(file.path()).unwrap()
});

libfuzzer_sys::fuzz_target!(|input: (Vec<Edit>, &str)| {
    let (edits, word) = input;
    let keys = arg!(--keys <DIR>).value_parser(value_parser!(PathBuf));
    let run = Command::new("run").args([arg!(--cluster <ADDR>), arg!(--cpus <C>), arg!(--interpret), keys]);
    let text = String::from_utf8_lossy(&damaged(CLUSTER, &edits)).into_owned();
    let _ = cluster_file::flags(&text, Path::new("lab"), &Command::new("spanvm").subcommand(run), "run");

    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, damaged(&KEY, &edits)).unwrap();
    let _ = Keys::load(file.path());

    let _ = (word.parse::<Forward>(), word.parse::<NodeName>());
    if let Ok(size) = word.parse::<Size>() {
        assert_eq!(size.to_string().parse(), Ok(size));
    }
});
