//! The parts of a client that need no node.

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
