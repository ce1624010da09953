//! The virtio block device, and the requests that it hands to the disks.

use spanvm_board::{Board, DiskError, DiskOp, DiskRequest, Halt, MAX_PENDING_DISK_BYTES, Mark};

use crate::rig::*;

const READ: u64 = 0;
const WRITE: u64 = 1;
const FLUSH: u64 = 4;
const GET_ID: u64 = 8;
const DISCARD: u64 = 11;
const WRITE_ZEROES: u64 = 13;

const OK: u8 = 0;
const IO_ERROR: u8 = 1;
const UNSUPPORTED: u8 = 2;

fn header(kind: u64, sector: u64) -> Vec<u8> {
    [kind.to_le_bytes(), sector.to_le_bytes()].concat()
}

fn pending(rig: &Rig) -> Vec<DiskRequest> {
    rig.board.disk_requests(0, &rig.board.mark()).cloned().collect()
}

#[test]
fn write_completes_only_when_the_disk_has_done_it() {
    for mut rig in Rig::in_all_weathers() {
        let [mut ring] = start(&mut rig, DATA_DISK, [0]);
        let (header, data) = (header(WRITE, 9), noise(1, 20 * 512));
        ring.send(&mut rig, &[&header[..5], &header[5..], &data[..777], &[], &data[777..]], &[1]);
        assert_eq!(
            pending(&rig),
            [DiskRequest { id: 0, disk: 1, op: DiskOp::Write { offset: 9 * 512, data: data.into() } }]
        );
        assert!(ring.reap(&mut rig).is_none() && !rig.is_pending(2));

        rig.board.handle_disk_done(0, Ok(Vec::new()));
        let used = ring.reap(&mut rig).unwrap();
        assert_eq!((used.written, used.bytes), (1, vec![OK]));
        assert!(rig.is_pending(2) && pending(&rig).is_empty());
    }
}

#[test]
fn reads_that_complete_out_of_order_get_their_own_data() {
    for mut rig in Rig::in_all_weathers() {
        let [mut ring] = start(&mut rig, ROOT_DISK, [0]);
        let heads = [0, 1, 2, 3].map(|sector| ring.send(&mut rig, &[&header(READ, sector)], &[100, 8093]));
        assert_eq!(pending(&rig)[3].op, DiskOp::Read { offset: 3 * 512, len: 8192 });
        for id in [2, 0, 3, 1] {
            rig.board.handle_disk_done(id, Ok(noise(id, 8192)));
        }
        for id in [2, 0, 3, 1] {
            let used = ring.reap(&mut rig).unwrap();
            assert_eq!((used.head, used.written), (heads[id as usize], 8193));
            assert!(used.bytes == [noise(id, 8192), vec![OK]].concat());
        }
    }
}

#[test]
fn only_reads_leave_before_their_commit() {
    let mut rig = Rig::new(1);
    let [mut ring] = start(&mut rig, ROOT_DISK, [0]);
    let ids =
        |rig: &Rig, from, mark: &Mark| Vec::from_iter(rig.board.disk_requests(from, mark).map(|r| r.id));
    ring.send(&mut rig, &[&header(READ, 0)], &[513]);
    assert_eq!(rig.board.mark(), Mark::default(), "a read is no reason to end an epoch");
    ring.send(&mut rig, &[&header(WRITE, 0), &[0; 512]], &[1]);
    let after_write = rig.board.mark();
    ring.send(&mut rig, &[&header(READ, 0)], &[513]);
    ring.send(&mut rig, &[&header(FLUSH, 0)], &[1]);
    let after_flush = rig.board.mark();
    ring.send(&mut rig, &[&header(WRITE_ZEROES, 0), &header(4, 2)], &[1]);

    assert_eq!(ids(&rig, 0, &Mark::default()), [0]);
    assert_eq!(ids(&rig, 1, &after_write), [1, 2]);
    assert_eq!(ids(&rig, 3, &after_flush), [3]);
    assert_eq!(pending(&rig)[4].op, DiskOp::Zero { offset: 2048, len: 1024 });
}

#[test]
fn write_that_was_done_after_the_checkpoint_is_issued_again_and_completes_once() {
    let mut rig = Rig::new(1);
    let [mut ring] = start(&mut rig, ROOT_DISK, [0]);
    ring.send(&mut rig, &[&header(WRITE, 1), &noise(1, 512)], &[1]);
    let (checkpoint, issued) = (restored(&rig.board), pending(&rig));
    rig.board.handle_disk_done(0, Ok(Vec::new()));

    rig.board = checkpoint;
    assert_eq!(pending(&rig), issued);
    rig.board.handle_disk_done(0, Ok(Vec::new()));
    rig.board.handle_disk_done(0, Err(DiskError));
    assert_eq!(ring.reap(&mut rig).unwrap().bytes, [OK]);
    assert!(ring.reap(&mut rig).is_none());
}

#[test]
fn failed_or_short_read_is_an_io_error() {
    let mut rig = Rig::new(1);
    let [mut ring] = start(&mut rig, ROOT_DISK, [0]);
    for (id, result) in [(0, Err(DiskError)), (1, Ok(vec![7; 511]))] {
        ring.send(&mut rig, &[&header(READ, 0)], &[512, 1]);
        rig.board.handle_disk_done(id, result);
        assert_eq!(ring.reap(&mut rig).unwrap().bytes, [&[0; 512][..], &[IO_ERROR]].concat());
    }
}

#[test]
fn failure_of_a_disk_that_halts_on_error_is_never_shown_to_the_guest() {
    let (mut rig, mut config) = (Rig::new(1), config(1));
    config.disks[0].halts_on_error = true;
    rig.board = Board::new(&config);
    let [mut ring] = start(&mut rig, ROOT_DISK, [0]);
    ring.send(&mut rig, &[&header(READ, 0)], &[512, 1]);
    rig.board.handle_disk_done(0, Err(DiskError));
    assert!(ring.reap(&mut rig).is_none());
    assert_eq!(rig.board.halt(&rig.board.mark()), Some(Halt::DiskFailed));
}

#[test]
fn bad_requests_never_reach_the_disk() {
    let mut rig = Rig::new(1);
    let [mut ring] = start(&mut rig, ROOT_DISK, [0]);
    let last_sector = DISK_BYTES / 512 - 1;
    for (request, room, status) in [
        (header(READ, last_sector), 1024, IO_ERROR),
        (header(READ, u64::MAX), 512, IO_ERROR),
        (header(READ, 0), 500, IO_ERROR),
        (header(READ, 0), 5 << 20, IO_ERROR),
        ([header(WRITE, last_sector + 1), vec![0; 512]].concat(), 0, IO_ERROR),
        ([header(WRITE_ZEROES, 0), header(last_sector, 2)].concat(), 0, IO_ERROR),
        ([header(DISCARD, 0), header(last_sector, 1024)].concat(), 0, IO_ERROR),
        ([header(DISCARD, 0), header(0, 1 << 32 | 1024)].concat(), 0, UNSUPPORTED),
        (vec![0; 15], 0, IO_ERROR),
        (header(99, 0), 0, UNSUPPORTED),
    ] {
        ring.send(&mut rig, &[&request], &[room + 1]);
        assert_eq!(ring.reap(&mut rig).unwrap().bytes.last(), Some(&status));
        assert_eq!(pending(&rig), []);
    }
}

#[test]
fn each_disk_tells_its_serial_and_size() {
    for mut rig in Rig::in_all_weathers() {
        for (slot, serial) in [(ROOT_DISK, b"root\0"), (DATA_DISK, b"data\0")] {
            let [mut ring] = start(&mut rig, slot, [0]);
            ring.send(&mut rig, &[&header(GET_ID, 0)], &[20, 1]);
            assert!(ring.reap(&mut rig).unwrap().bytes.starts_with(serial));
            assert_eq!(rig.load(register(slot, 0x100), 4), DISK_BYTES / 512);
        }
    }
}

#[test]
fn slow_disk_pushes_back_and_freed_room_serves_the_other_disk() {
    let mut rig = Rig::new(1);
    let ([mut root], [mut data]) = (start(&mut rig, ROOT_DISK, [0]), start(&mut rig, DATA_DISK, [0]));
    let half = MAX_PENDING_DISK_BYTES / 2;
    for len in [512, half - 512, half] {
        data.send(&mut rig, &[&header(READ, 0)], &[len + 1]);
    }
    root.send(&mut rig, &[&header(WRITE, 0), &[1; 512]], &[1]);
    assert_eq!(pending(&rig).len(), 3);

    rig.board.handle_disk_done(0, Ok(vec![0; 512]));
    rig.settle();
    assert_eq!(pending(&rig).last().unwrap().disk, 0);
}

#[test]
fn result_from_before_a_reset_touches_no_memory() {
    let mut rig = Rig::new(1);
    let [mut ring] = start(&mut rig, ROOT_DISK, [0]);
    ring.send(&mut rig, &[&header(READ, 0)], &[513]);
    let [mut ring] = start(&mut rig, ROOT_DISK, [0]);
    rig.memory.accesses = 0;
    rig.board.handle_disk_done(0, Ok(vec![1; 512]));
    assert!(ring.reap(&mut rig).is_none());
    assert_eq!(rig.memory.accesses, 0);
}

#[test]
fn resets_cannot_pile_up_requests() {
    let mut rig = Rig::new(1);
    for _ in 0..100 {
        let [mut ring] = start(&mut rig, ROOT_DISK, [0]);
        for _ in 0..16 {
            ring.send(&mut rig, &[&header(FLUSH, 0)], &[1]);
        }
    }
    assert_eq!(pending(&rig).len(), 1024);
}

#[test]
fn discard_makes_a_hole_even_if_it_is_short() {
    let mut rig = Rig::new(1);
    let [mut ring] = start(&mut rig, ROOT_DISK, [0]);
    ring.send(&mut rig, &[&header(DISCARD, 0), &header(8, 8)], &[1]);
    ring.send(&mut rig, &[&header(DISCARD, 0), &header(8, 1024)], &[1]);
    let hole = |id, len| DiskRequest { id, disk: 0, op: DiskOp::Zero { offset: 4096, len } };
    assert_eq!(pending(&rig), [hole(0, 4096), hole(1, 512 << 10)]);
}
