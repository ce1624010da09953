//! A program that the user brings is known by its bytes, wherever the guest has put it.

use std::collections::BTreeSet;
use std::fs;

use proptest::prelude::*;
use spanvm_profile::{Code, CodePage};
use spanvm_symbols::{Place, Sources, Symbols};

const BASE: u64 = 0x55_5555_6000;

fn kmers() -> Vec<u8> {
    fs::read(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../build/guest/kmers"))
        .expect("`make guests` builds it")
}

/// The places of all of the file's first page, when it is given in a folder and is mapped at [`BASE`].
fn places(file: &[u8]) -> Vec<Place> {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("counter"), file).unwrap();
    let symbols = Symbols::load(&Sources { inputs: vec![folder.path().into()], ..Sources::default() });
    let page = Some(CodePage::of(|offset| u64::from_le_bytes(file[offset..][..8].try_into().unwrap())));
    (BASE..BASE + 4096).step_by(2).map(|pc| symbols.of_code(Code { pc, is_user: true, page })).collect()
}

#[test]
fn input_program_is_named_by_file_and_function() {
    let starts = places(&kmers()).into_iter().filter(|place| place.offset == 0);
    let names: BTreeSet<_> = starts.map(|place| place.to_string()).collect();
    assert!(names.contains("counter  main"), "{names:?}");
}

#[test]
fn code_from_no_known_file_goes_by_its_page() {
    let code = Code { pc: BASE + 6, is_user: true, page: Some(CodePage::of(|_| 1)) };
    assert_eq!(Symbols::load(&Sources::default()).of_code(code).to_string(), "?  0x5555556000+0x6");
}

proptest! {
    #[test]
    fn damaged_program_gives_only_printable_names(damage in prop::collection::vec(any::<(bool, u16, u8)>(), 1..200)) {
        let mut file = kmers();
        for (is_in_headers, position, byte) in damage {
            let span = if is_in_headers { 640 } else { file.len() };
            file[24 + usize::from(position) % (span - 24)] = byte;
        }
        prop_assert!(places(&file).iter().all(|place| !place.to_string().contains(char::is_control)));
    }
}
