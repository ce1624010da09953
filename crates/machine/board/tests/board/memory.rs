//! The virtio memory device.

use spanvm_board::{Board, Config, layout};
use spanvm_units::RAM_BASE;

use crate::rig::*;

/// The slot that the file system has in other rigs.
const MEMORY: u64 = FS;
const MIB: u64 = 1 << 20;
const REGION: u64 = RAM_BASE + 128 * MIB;
const ACK: u8 = 0;
const NACK: u8 = 1;
const ERROR: u8 = 3;

/// How much is plugged and requested, in MiB.
fn sizes(rig: &mut Rig) -> [u64; 2] {
    [0x128, 0x130].map(|offset| rig.load(register(MEMORY, offset), 4) / MIB)
}

fn ask(rig: &mut Rig, queue: &mut Ring, kind: u64, address: u64, blocks: u64) -> (u8, u8) {
    queue.send(rig, &[&[kind, address, blocks].map(u64::to_le_bytes).concat()], &[10]);
    let response = queue.reap(rig).unwrap().bytes;
    (response[0], response[8])
}

#[test]
fn only_what_is_offered_can_be_plugged_and_it_outlives_a_reset() {
    let [plug, unplug, state] = [0, 1, 3];
    for mut rig in Rig::in_all_weathers() {
        rig.board = Board::new(&Config { spare_ram_bytes: 9 * MIB, ..config(4) });
        let [mut queue] = start(&mut rig, MEMORY, [0]);
        assert_eq!(rig.load(register(MEMORY, 0x110), 4), REGION);
        let generation = rig.load(register(MEMORY, 0xfc), 4);
        rig.board.offer_ram(135 * MIB);
        rig.settle();
        assert!(rig.is_pending(layout::VIRTIO_IRQ + MEMORY as u32));
        assert!(sizes(&mut rig) == [0, 6] && rig.load(register(MEMORY, 0xfc), 4) != generation);

        for (kind, address, blocks, answer) in [
            (plug, REGION, 4, (NACK, 0)),
            (plug, REGION, 3, (ACK, 0)),
            (plug, REGION, 1, (ERROR, 0)),
            (plug, REGION - 2 * MIB, 1, (ERROR, 0)),
            (plug, u64::MAX, 0xffff, (ERROR, 0)),
            (unplug, REGION, 1, (NACK, 0)),
            (unplug, REGION + 4 * MIB, 1, (ACK, 0)),
            (state, REGION, 2, (ACK, 0)),
            (state, REGION + 4 * MIB, 1, (ACK, 1)),
            (state, REGION, 3, (ACK, 2)),
            (9, REGION, 1, (ERROR, 0)),
        ] {
            assert_eq!(
                ask(&mut rig, &mut queue, kind, address, blocks),
                answer,
                "{kind} {address:x} {blocks}"
            );
        }
        start(&mut rig, MEMORY, [0]);
        rig.board.offer_ram(0);
        assert_eq!(sizes(&mut rig), [4, 6]);
        rig.board.offer_ram(1 << 40);
        assert_eq!(sizes(&mut rig), [4, 10]);
    }
}
