//! The parts of a client that need no node.

use std::fs::{self, File};
use std::io::Read;

use spanvm_client::outlet::Outlet;
use spanvm_client::terminal::{Escape, Keyboard};
use spanvm_client::{NotASize, Size};

#[test]
fn sizes_are_read_in_powers_of_1024() {
    for (text, bytes) in
        [("512M", 512 << 20), ("4g", 4 << 30), ("1.5T", 3 << 39), ("2GiB", 2 << 30), ("77", 77)]
    {
        assert_eq!(text.parse(), Ok(Size(bytes)));
        assert_eq!(Size(bytes).to_string().parse(), Ok(Size(bytes)));
    }
    for text in ["", "G", "-1G", "1e3", "inf", "4X", "99999999999T"] {
        assert_eq!(text.parse::<Size>(), Err(NotASize), "{text}");
    }
}

#[test]
fn fractions_of_large_units_are_whole_pages() {
    for (text, rounded) in [("1.6T", "1677722M"), ("0.3G", "308M"), ("1.1M", "1128K"), ("1.5K", "1536")] {
        assert_eq!(text.parse::<Size>().unwrap().to_string(), rounded);
    }
}

#[test]
fn escape_is_found_across_reads_and_other_keys_pass() {
    let mut keyboard = Keyboard::default();
    assert_eq!(keyboard.handle_keys(b"x\x01\x01d\x01e\x01"), (b"x\x01d\x01e".to_vec(), None));
    assert_eq!(keyboard.handle_keys(b"xyz"), (Vec::new(), Some(Escape::Stop)));
}

#[test]
fn next_outlet_passes_only_what_the_last_did_not() {
    let folder = tempfile::tempdir().unwrap();
    let (record, log) = (folder.path().join("offset"), folder.path().join("log"));
    let (mut reader, writer) = std::io::pipe().unwrap();
    Outlet::open(writer.into(), &record).unwrap().pass(0, b"to a pipe").unwrap();
    // Appending rules out `sendfile`.
    let appended = File::options().create(true).append(true).open(&log).unwrap();
    let mut next = Outlet::open(appended.into(), &record).unwrap();
    next.pass(0, b"to a").and_then(|()| next.pass(4, b" pipe, to a file")).unwrap();

    let mut piped = String::new();
    reader.read_to_string(&mut piped).unwrap();
    assert_eq!((piped.as_str(), fs::read_to_string(log).unwrap().as_str()), ("to a pipe", ", to a file"));
}

#[test]
fn file_is_exact_after_a_loss_of_power_however_much_of_it_was_synced() {
    const STREAM: &[u8] = b"forgotten, and still held by the guest";
    const FORGOTTEN: usize = 9;
    for survived in [FORGOTTEN, 20, STREAM.len()] {
        let folder = tempfile::tempdir().unwrap();
        let (record, log) = (folder.path().join("offset"), folder.path().join("log"));
        fs::write(&log, "> ").unwrap();
        let appended = || File::options().append(true).open(&log).unwrap();
        Outlet::open(appended().into(), &record).unwrap().pass(0, STREAM).unwrap();
        appended().set_len(2 + survived as u64).unwrap();
        // The record ends with the boot in which it was written.
        let mut bytes = fs::read(&record).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&record, bytes).unwrap();

        let mut next = Outlet::open(appended().into(), &record).unwrap();
        next.pass(FORGOTTEN as u64, &STREAM[FORGOTTEN..]).unwrap();
        assert_eq!(fs::read(&log).unwrap()[2..], *STREAM);
    }
}
