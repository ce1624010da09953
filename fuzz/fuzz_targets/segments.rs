//! A lane's parser, fed by a hostile peer. It must not panic, and however a stream is cut into segments and
//! repeated, it must find the frames that a plain reading of the whole stream finds.

#![no_main]

use libfuzzer_sys::fuzz_target;
use spanvm_transport::MAX_FRAME_BYTES;
use spanvm_transport::stream::{Feedback, Receiver, Segment, Sender};

fuzz_target!(|input: (Vec<&[u8]>, Vec<(u8, u8)>, &[u8])| {
    let (junk, cuts, stream) = input;
    survive(&junk);
    assert_eq!(frames_by_segments(stream, &cuts), frames_of(stream));
});

fn survive(junk: &[&[u8]]) {
    let (mut sender, mut receiver) = (Sender::default(), Receiver::default());
    for segment in junk.iter().filter_map(|bytes| Segment::parse(bytes).ok()) {
        let before = receiver.received();
        sender.handle_acknowledgment(segment.feedback.received).ok();
        receiver.handle_segment(&segment, |frame| sender.push(frame)).ok();
        sender.poll_segment(
            Feedback { received: receiver.received(), can_dial: true },
            true,
            40,
            &mut Vec::new(),
        );
        assert!(receiver.received() >= before);
    }
}

/// Each cut goes back over so many bytes, and takes so many new ones.
fn frames_by_segments(stream: &[u8], cuts: &[(u8, u8)]) -> Vec<Vec<u8>> {
    let (mut receiver, mut frames, mut end) = (Receiver::default(), Vec::new(), 0usize);
    for (back, ahead) in
        cuts.iter().map(|&(back, ahead)| (back.into(), ahead.into())).chain([(0, stream.len())])
    {
        let start = end.saturating_sub(back);
        end = stream.len().min(end + ahead);
        let data = &stream[start..end];
        let segment = Segment { offset: start as u64, after_gap: false, feedback: Feedback::default(), data };
        if receiver.handle_segment(&segment, |frame| frames.push(frame.to_vec())).is_err() {
            break;
        }
    }
    frames
}

fn frames_of(mut stream: &[u8]) -> Vec<Vec<u8>> {
    const PADDED_PROBE: u32 = u32::MAX - 1;
    const PADDING_BYTES: usize = 9216;
    let mut frames = Vec::new();
    while let Some((&length, rest)) = stream.split_first_chunk() {
        stream = match u32::from_le_bytes(length) {
            u32::MAX => rest,
            PADDED_PROBE => rest.get(PADDING_BYTES..).unwrap_or_default(),
            length if length as usize > MAX_FRAME_BYTES.min(rest.len()) => break,
            length => {
                frames.push(rest[..length as usize].to_vec());
                &rest[length as usize..]
            }
        };
    }
    frames
}
