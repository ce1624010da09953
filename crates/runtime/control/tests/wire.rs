//! Frames come back as they were sent, and bad ones are errors.

use proptest::prelude::*;
use spanvm_control::wire::{WireError, receive, send};
use spanvm_control::{Downstream, Reply, Request, Upstream};

fn framed(messages: &[Upstream]) -> Vec<u8> {
    let mut bytes = Vec::new();
    messages.iter().for_each(|message| send(&mut bytes, message).unwrap());
    bytes
}

#[test]
fn messages_arrive_in_order_and_then_the_end() {
    let messages = [Upstream::Frame(vec![7; 3000]), Upstream::Acknowledge([1, 2, 3, u64::MAX])];
    let bytes = framed(&messages);
    let mut stream = &bytes[..];
    messages.iter().for_each(|message| assert_eq!(&receive::<Upstream>(&mut stream).unwrap(), message));
    assert!(matches!(receive::<Upstream>(&mut stream), Err(WireError::Closed)));
}

#[test]
fn frame_that_is_cut_short_is_not_a_clean_end() {
    let bytes = framed(&[Upstream::Frame(vec![7; 20])]);
    for length in 1..bytes.len() {
        assert!(matches!(receive::<Upstream>(&mut &bytes[..length]), Err(WireError::Io(_))));
    }
}

#[test]
fn oversized_and_padded_frames_are_refused() {
    assert!(matches!(receive::<Request>(&mut &[255; 4][..]), Err(WireError::TooLong(_))));
    assert!(matches!(receive::<Request>(&mut &[2, 0, 0, 0, 0, 0][..]), Err(WireError::Malformed)));
}

proptest! {
    #[test]
    fn junk_never_panics(variant in 0..12_u8, rest: Vec<u8>) {
        let bytes = [&(rest.len() as u32 + 1).to_le_bytes()[..], &[variant], &rest].concat();
        let _ = (receive::<Request>(&mut &bytes[..]), receive::<Upstream>(&mut &bytes[..]));
        let _ = (receive::<Reply>(&mut &bytes[..]), receive::<Downstream>(&mut &bytes[..]));
    }
}
