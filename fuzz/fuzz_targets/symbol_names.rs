//! Any name in a `System.map`, however it is mangled, is found and is shown with no character that a terminal obeys.

#![no_main]

use std::fs;

use spanvm_profile::Code;
use spanvm_symbols::{Sources, Symbols};

libfuzzer_sys::fuzz_target!(|name: &str| {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("System.map"), format!("1000 T _start\n2000 B _end\n1100 t _Z{name}\n"))
        .unwrap();
    let symbols = Symbols::load(&Sources { kernel: folder.path().join("Image"), ..Sources::default() });
    let place = symbols.of_code(Code { pc: 0x1104, is_user: false, page: None });
    assert!(!place.to_string().contains(char::is_control));
    assert!(place.offset == 4 || name.contains([' ', '\n']));
});
