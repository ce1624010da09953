//! A damaged program, `System.map` or disk costs the profiler some names, and nothing more.

#![no_main]

mod damage;

use std::fs;
use std::process::Command;
use std::sync::LazyLock;

use damage::{Edit, damaged};
use spanvm_profile::{Code, CodePage};
use spanvm_symbols::{Sources, Symbols};
use spanvm_units::PageNumber;

/// `make guests` builds it.
const PROGRAM: &[u8] = include_bytes!("../../build/guest/kmers");
const MAP: &[u8] = b"1000 T _start\n1100 t _ZN1a1bIiEEvT_\n2000 B _end\n";

/// With no checksums, which would hide the rest of the parser.
static DISK: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir_all(folder.path().join("tree/bin")).unwrap();
    fs::write(folder.path().join("tree/bin/program"), PROGRAM).unwrap();
    let flags = "-q -t ext4 -b 1024 -N 16 -O ^has_journal,^metadata_csum,^resize_inode -d tree disk 128k";
    let made = Command::new("/sbin/mke2fs").args(flags.split(' ')).current_dir(&folder).output();
    assert!(made.unwrap().status.success());
    fs::read(folder.path().join("disk")).unwrap()
});

libfuzzer_sys::fuzz_target!(|input: (u8, u16, Vec<Edit>)| {
    let (folder, (choice, pc, edits)) = (tempfile::tempdir().unwrap(), input);
    let (name, sample) = [("kernel", PROGRAM), ("System.map", MAP), ("disk", &DISK)][usize::from(choice % 3)];
    fs::write(folder.path().join(name), damaged(sample, &edits)).unwrap();
    let (kernel, disk) = (folder.path().join("kernel"), folder.path().join("disk"));
    let symbols = Symbols::load(&Sources { inputs: vec![kernel.clone()], kernel, root_disk: Some(disk) });
    let code = Code { pc: pc.into(), is_user: false, page: None };
    // A user's code is known by its page, which the damage has mostly missed.
    let word_at = |offset| u64::from_le_bytes(PROGRAM[offset..][..8].try_into().unwrap());
    for code in [code, Code { is_user: true, page: Some(CodePage::of(word_at)), ..code }] {
        let _ = (symbols.of_code(code), symbols.of_data(PageNumber(pc.into()), code, Some(pc.into())));
    }
});
