//! The transport and the rings, which all virtio devices share.

use spanvm_board::{AccessFault, Miss, Progress, Request};
use spanvm_units::{PageNumber, RAM_BASE, VcpuId};

use crate::rig::*;

const BUFFER: u64 = RAM_BASE + (16 << 20);

fn assert_needs_reset_and_then_works(rig: &mut Rig) {
    assert_ne!(rig.load(register(NET, STATUS), 4) & NEEDS_RESET, 0);
    assert_eq!(rig.load(register(NET, INTERRUPT_STATUS), 4), 2);
    assert_eq!(rig.board.mark().frames, 0);
    let [mut ring] = start(rig, NET, [1]);
    ring.send(rig, &[&[0; 72]], &[]);
    assert!(ring.reap(rig).is_some());
}

#[test]
fn broken_chain_stops_its_device_until_a_reset() {
    let table = RAM_BASE + (17 << 20);
    for chain in [
        descriptor(BUFFER, 64, NEXT, 0),
        descriptor(BUFFER, 0, NEXT, 0),
        descriptor(BUFFER, 64, NEXT, QUEUE_SIZE),
        descriptor(0x1000_0000, 64, 0, 0),
        descriptor(RAM_BASE + RAM_BYTES - 63, 64, 0, 0),
        descriptor(u64::MAX - 3, 64, 0, 0),
        [descriptor(BUFFER, 64, WRITE | NEXT, 1), descriptor(BUFFER, 64, 0, 0)].concat(),
        descriptor(table, 16, INDIRECT, 0),
        descriptor(table + 16, 1 << 20, INDIRECT, 0),
        descriptor(table, 0, INDIRECT, 0),
        descriptor(table + 32, 17, INDIRECT, 0),
    ] {
        let mut rig = Rig::new(1);
        rig.memory.put(table, &[descriptor(table, 16, INDIRECT, 0), descriptor(BUFFER, 1, NEXT, 0)].concat());
        let [mut ring] = start(&mut rig, NET, [1]);
        rig.memory.put(ring.descriptors, &chain);
        ring.offer(&mut rig, 0);
        assert_needs_reset_and_then_works(&mut rig);
    }
}

#[test]
fn index_that_leaps_stops_its_device_until_a_reset() {
    for index in [QUEUE_SIZE + 1, u16::MAX] {
        let mut rig = Rig::new(1);
        let [ring] = start(&mut rig, NET, [1]);
        rig.memory.put(ring.available + 2, &index.to_le_bytes());
        ring.notify(&mut rig);
        assert_needs_reset_and_then_works(&mut rig);
    }
}

#[test]
fn device_holds_no_more_chains_than_its_ring_has_entries() {
    let mut rig = Rig::new(1);
    let [mut ring] = start(&mut rig, ROOT_DISK, [0]);
    let read = [descriptor(BUFFER, 16, NEXT, 1), descriptor(BUFFER + 16, 513, WRITE, 0)];
    rig.memory.put(ring.descriptors, &read.concat());
    (0..=QUEUE_SIZE).for_each(|_| ring.offer(&mut rig, 0));
    assert_ne!(rig.load(register(ROOT_DISK, STATUS), 4) & NEEDS_RESET, 0);
    assert_eq!(rig.board.disk_requests(0, &rig.board.mark()).count(), QUEUE_SIZE.into());
}

#[test]
fn queue_that_was_never_laid_out_stops_its_device_until_a_reset() {
    let mut rig = Rig::new(1);
    let [] = start(&mut rig, NET, []);
    rig.store(register(NET, 0x30), 4, 1);
    rig.store(register(NET, 0x44), 4, 1);
    assert_needs_reset_and_then_works(&mut rig);
}

#[test]
fn indices_wrap() {
    let mut rig = Rig::new(1);
    let [mut ring] = start(&mut rig, NET, [1]);
    rig.memory.put(ring.descriptors, &descriptor(BUFFER, 72, 0, 0));
    for sent in 1..=70_000u32 {
        ring.offer(&mut rig, 0);
        assert_eq!(ring.used_index(&mut rig), sent as u16);
        assert_eq!(rig.board.take_frames(&rig.board.mark()).len(), 1);
    }
}

#[test]
fn interrupt_comes_unless_suppressed_and_lasts_until_acknowledged() {
    for mut rig in Rig::in_all_weathers() {
        let [mut ring] = start(&mut rig, NET, [1]);
        for suppressed in [false, true, false] {
            rig.memory.put(ring.available, &[suppressed.into(), 0]);
            ring.send(&mut rig, &[&[0; 72]], &[]);
            assert_eq!(rig.is_pending(3), !suppressed);
            rig.store(register(NET, INTERRUPT_ACK), 4, 1);
            assert!(!rig.is_pending(3));
        }
    }
}

#[test]
fn page_that_never_comes_holds_up_no_other_queue() {
    let mut rig = Rig::new(1);
    let ([mut stuck], [mut ring]) = (start(&mut rig, ROOT_DISK, [0]), start(&mut rig, NET, [1]));
    rig.memory.put(ring.descriptors, &descriptor(BUFFER, 9000, 0, 0));
    rig.memory.unreachable = PageNumber::containing(stuck.available);
    rig.memory.keep_pages_with(0.0, 0);
    for ring in [&mut stuck, &mut ring] {
        ring.offer_quietly(&mut rig, 0);
        rig.board.handle_request(VcpuId(0), ring.notification(), rig.now);
    }
    assert!((0..100).all(|_| !rig.step()));
    assert_eq!((ring.used_index(&mut rig), rig.board.mark().frames), (1, 1));
}

#[test]
fn large_request_is_copied_in_bounded_turns_and_each_page_once() {
    let mut rig = Rig::new(1);
    let [mut ring] = start(&mut rig, ROOT_DISK, [0]);
    rig.memory.put(BUFFER - 16, &[1]);
    let chain = [descriptor(BUFFER - 16, 16 + (4 << 20), NEXT, 1), descriptor(BUFFER - 17, 1, WRITE, 0)];
    rig.memory.put(ring.descriptors, &chain.concat());
    ring.offer_quietly(&mut rig, 0);
    rig.board.handle_request(VcpuId(0), ring.notification(), rig.now);
    rig.memory.accesses = 0;
    assert_eq!(rig.board.advance(&mut rig.memory, rig.now), Ok::<_, Miss>(Progress::More));
    assert!(rig.memory.accesses <= 256);
    rig.settle();
    // The index, the entry, two descriptors, the header, and the data.
    assert_eq!((rig.memory.accesses, rig.board.mark().disk_requests), (5 + 1024, 1));
}

#[test]
fn feature_that_was_not_offered_is_refused() {
    let mut rig = Rig::new(1);
    rig.store(register(NET, 0x20), 4, 1 << 29);
    rig.store(register(NET, STATUS), 4, 0xb);
    assert_eq!(rig.load(register(NET, STATUS), 4), 3);
}

#[test]
fn slots_hold_the_disks_the_network_the_console_the_file_system_and_then_nothing() {
    let mut rig = Rig::new(1);
    assert_eq!([0, 1, 2, 3, 4, 7].map(|slot| rig.load(register(slot, 8), 4)), [2, 2, 1, 3, 26, 0]);
}

#[test]
fn wild_address_or_width_is_an_access_fault() {
    let mut rig = Rig::new(1);
    let wild = [(0, 4), (u64::MAX, 1), (RAM_BASE + RAM_BYTES, 8), (register(8, 0), 4), (0x2800_0000, 8)];
    let wrong_width = [(register(0, 0), 1), (register(0, 2), 4), (0x0c00_0004, 2), (0x1000_0000, 0)];
    for (address, bytes) in wild.into_iter().chain(wrong_width) {
        assert_eq!(rig.request(0, Request::Load { address, bytes }), Some(Err(AccessFault)));
        assert_eq!(rig.request(0, Request::Store { address, bytes, value: 0 }), Some(Err(AccessFault)));
    }
}
