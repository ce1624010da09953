//! The numbered stream, on a made-up network.

use std::collections::VecDeque;

use proptest::prelude::*;
use spanvm_transport::stream::{Feedback, Receiver, SEGMENT_HEADER_BYTES, Segment, Sender, StreamError};

#[derive(Clone, Debug)]
enum Step {
    Push(usize),
    Probe,
    Transmit(usize),
    Deliver,
    /// From the connection before the current one, which a slow thread may still be reading.
    DeliverLate,
    Acknowledge,
    Reconnect,
    Abandon,
}

#[derive(Default)]
struct Model {
    sender: Sender,
    receiver: Receiver,
    wire: VecDeque<Vec<u8>>,
    old_wire: VecDeque<Vec<u8>>,
    pushed: Vec<Vec<u8>>,
    /// How many frames had been pushed at each abandonment: the only places to which delivery may skip.
    gap_ends: Vec<usize>,
    next: usize,
}

impl Model {
    fn apply(&mut self, step: Step) {
        match step {
            Step::Push(bytes) => {
                let frame = [self.pushed.len() as u8].repeat(bytes);
                self.sender.push(&frame);
                self.pushed.push(frame);
            }
            Step::Probe => self.sender.push_probe(),
            Step::Transmit(bytes) => {
                let mut out = Vec::new();
                if self.sender.poll_segment(
                    Feedback::default(),
                    false,
                    SEGMENT_HEADER_BYTES + bytes,
                    &mut out,
                ) {
                    assert!(out.len() <= SEGMENT_HEADER_BYTES + bytes);
                    self.wire.push_back(out);
                }
            }
            Step::Deliver => self.wire.pop_front().into_iter().for_each(|bytes| self.deliver(&bytes)),
            Step::DeliverLate => self.old_wire.pop_front().into_iter().for_each(|bytes| self.deliver(&bytes)),
            Step::Acknowledge => self.sender.handle_acknowledgment(self.receiver.received()).unwrap(),
            Step::Reconnect => {
                self.old_wire = std::mem::take(&mut self.wire);
                self.sender.handle_reconnect();
            }
            Step::Abandon => {
                self.sender.abandon();
                self.gap_ends.push(self.pushed.len());
            }
        }
    }

    fn deliver(&mut self, bytes: &[u8]) {
        let check = |frame: &[u8]| {
            let skips = self.gap_ends.iter().copied().filter(|&end| end > self.next);
            let mut candidates = [self.next].into_iter().chain(skips);
            self.next = 1 + candidates.find(|&index| self.pushed[index] == frame).expect("the next frame");
        };
        self.receiver.handle_segment(&Segment::parse(bytes).unwrap(), check).unwrap();
    }
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        20 => (1..120usize).prop_map(Step::Push),
        2 => Just(Step::Probe),
        30 => (1..150usize).prop_map(Step::Transmit),
        25 => Just(Step::Deliver),
        5 => Just(Step::DeliverLate),
        8 => Just(Step::Acknowledge),
        5 => Just(Step::Reconnect),
        1 => Just(Step::Abandon),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn frames_arrive_once_and_in_order_unless_abandoned(steps in prop::collection::vec(step(), 0..250)) {
        let mut model = Model::default();
        steps.into_iter().chain([Step::Push(1)]).for_each(|step| model.apply(step));
        while model.sender.has_unsent() || !model.wire.is_empty() {
            model.apply(Step::Transmit(100));
            model.apply(Step::Deliver);
        }
        model.apply(Step::Acknowledge);
        prop_assert_eq!((model.next, model.sender.backlog_bytes()), (model.pushed.len(), 0));
    }
}

/// Sizes that often end a frame, a segment or an acknowledgment at the very edge of one of the sender's chunks.
fn long_step() -> impl Strategy<Value = Step> {
    let bytes = || (1..12usize, 0..6usize).prop_map(|(pages, less)| pages * 4096 - less);
    prop_oneof![
        4 => bytes().prop_map(Step::Push),
        6 => bytes().prop_map(Step::Transmit),
        6 => Just(Step::Deliver),
        3 => Just(Step::Acknowledge),
        1 => step(),
    ]
}

proptest! {
    #[test]
    fn bursts_arrive_whole(steps in prop::collection::vec(long_step(), 0..300)) {
        let mut model = Model::default();
        steps.into_iter().chain([Step::Push(1)]).for_each(|step| model.apply(step));
        while model.sender.has_unsent() || !model.wire.is_empty() {
            [Step::Transmit(4096), Step::Deliver, Step::Acknowledge].into_iter().for_each(|step| model.apply(step));
        }
        prop_assert_eq!((model.next, model.sender.backlog_bytes()), (model.pushed.len(), 0));
    }
}

#[test]
fn oversized_length_is_refused_even_in_pieces_and_takes_nothing() {
    let mut receiver = Receiver::default();
    let mut handle = |offset, data| {
        let segment = Segment { offset, after_gap: false, feedback: Feedback::default(), data };
        receiver.handle_segment(&segment, |_| panic!("nothing is whole"))
    };
    assert_eq!(handle(0, &[1, 0]), Ok(()));
    assert_eq!(handle(2, &[0, 0x40, 9]), Err(StreamError::Oversized(0x4000_0001)));
    assert_eq!(receiver.received(), 2);
}
