//! The virtio network device.

use spanvm_board::{MAX_FRAME_BYTES, Mark};

use crate::rig::*;

const HEADER: [u8; 12] = [0; 12];

#[test]
fn frames_leave_whole_in_order_and_only_once_committed() {
    for mut rig in Rig::in_all_weathers() {
        let [mut transmit] = start(&mut rig, NET, [1]);
        let frames = [noise(0, 60), noise(1, 9000), noise(2, 1514)];
        let marks = frames.each_ref().map(|frame| {
            transmit.send(&mut rig, &[&HEADER, &frame[..14], &frame[14..]], &[]);
            assert_eq!(transmit.reap(&mut rig).unwrap().written, 0);
            rig.board.mark()
        });
        assert!(rig.board.take_frames(&Mark::default()).is_empty());
        assert!(rig.board.take_frames(&marks[1]) == frames[..2]);
        assert!(rig.board.take_frames(&marks[0]).is_empty());
        assert!(rig.board.take_frames(&marks[2]) == frames[2..]);
    }
}

#[test]
fn frames_wait_for_buffers_and_one_too_long_is_dropped() {
    for mut rig in Rig::in_all_weathers() {
        for len in [100, 1515, 1514] {
            assert!(rig.board.handle_frame(&noise(len, len as usize)));
        }
        let [mut receive] = start(&mut rig, NET, [0]);
        for len in [100, 1514] {
            receive.send(&mut rig, &[], &[12, 1514]);
            let used = receive.reap(&mut rig).unwrap();
            assert_eq!(used.bytes[12..used.written], noise(len, len as usize));
            assert_eq!(used.bytes[10..12], [1, 0]);
        }
    }
}

#[test]
fn frames_that_nobody_takes_push_back_and_are_not_lost() {
    let mut rig = Rig::new(1);
    let [mut transmit] = start(&mut rig, NET, [1]);
    let frames = Vec::from_iter((0..20).map(|seed| noise(seed, 60_000)));
    for frame in &frames {
        transmit.send(&mut rig, &[&[&HEADER, &frame[..]].concat()], &[]);
    }
    let mut taken = rig.board.take_frames(&rig.board.mark());
    assert!(taken.len() < frames.len());
    rig.settle();
    taken.extend(rig.board.take_frames(&rig.board.mark()));
    assert!(taken == frames);
}

#[test]
fn flood_from_outside_is_dropped() {
    let mut rig = Rig::new(1);
    assert!(!rig.board.handle_frame(&vec![0; MAX_FRAME_BYTES + 1]));
    assert!((0..10_000).any(|_| !rig.board.handle_frame(&[])));
}

#[test]
fn guest_has_the_address_that_qemu_gives() {
    let mut rig = Rig::new(1);
    let mac = [0, 1, 2, 3, 4, 5].map(|i| rig.load(register(NET, 0x100 + i), 1));
    assert_eq!(mac, [0x52, 0x54, 0, 0x12, 0x34, 0x56]);
}
