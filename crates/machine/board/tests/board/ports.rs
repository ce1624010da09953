//! The virtio console's ports, which carry a job.

use spanvm_board::{Mark, STREAM_BUFFER_BYTES, StreamId};
use spanvm_units::{GuestTime, PAGE_BYTES};

use crate::rig::*;

const DEVICE_READY: u16 = 0;
const DEVICE_ADD: u16 = 1;
const PORT_READY: u16 = 3;
const PORT_OPEN: u16 = 6;
const PORT_NAME: u16 = 7;

fn control(port: u32, event: u16) -> Vec<u8> {
    [&port.to_le_bytes()[..], &event.to_le_bytes(), &[1, 0]].concat()
}

fn tell(rig: &mut Rig, ring: &mut Ring, port: u32, event: u16) {
    ring.send(rig, &[&control(port, event)], &[]);
    ring.reap(rig).unwrap();
}

fn hear(rig: &mut Rig, ring: &mut Ring, room: usize) -> Option<Vec<u8>> {
    ring.send(rig, &[], &[room]);
    ring.reap(rig).map(|used| used.bytes[..used.written].to_vec())
}

#[test]
fn driver_finds_three_open_ports_by_name() {
    for mut rig in Rig::in_all_weathers() {
        let [mut incoming, mut outgoing] = start(&mut rig, PORTS, [2, 3]);
        tell(&mut rig, &mut outgoing, u32::MAX, DEVICE_READY);
        for port in 1..=3 {
            assert_eq!(hear(&mut rig, &mut incoming, 64).unwrap(), control(port, DEVICE_ADD));
        }
        for (port, name) in [(1, "spanvm.job"), (2, "spanvm.stdio"), (3, "spanvm.stderr")] {
            tell(&mut rig, &mut outgoing, port, PORT_READY);
            assert_eq!(hear(&mut rig, &mut incoming, 64).unwrap(), control(port, PORT_OPEN));
            let named = [control(port, PORT_NAME), name.into()].concat();
            assert_eq!(hear(&mut rig, &mut incoming, 64).unwrap(), named);
        }
    }
}

#[test]
fn repeated_control_messages_cannot_pile_up_answers() {
    let mut rig = Rig::new(1);
    let [mut incoming, mut outgoing] = start(&mut rig, PORTS, [2, 3]);
    (0..100).for_each(|_| tell(&mut rig, &mut outgoing, 0, DEVICE_READY));
    assert_eq!(std::iter::from_fn(|| hear(&mut rig, &mut incoming, 64)).count(), 3);
}

#[test]
fn input_waits_for_the_port_to_open_and_arrives_once_however_it_is_repeated() {
    for mut rig in Rig::in_all_weathers() {
        let [mut outgoing, mut receive] = start(&mut rig, PORTS, [3, 6]);
        let text = noise(5, 30_000);
        assert_eq!(rig.board.handle_input(StreamId::Stdio, 0, &text[..10_000]), 10_000);
        assert_eq!(rig.board.handle_input(StreamId::Stdio, 10_001, &text[10_001..]), 10_000);
        assert_eq!(hear(&mut rig, &mut receive, 4096), None);

        tell(&mut rig, &mut outgoing, 2, PORT_OPEN);
        let mut heard = receive.reap(&mut rig).unwrap().bytes;
        assert_eq!(rig.board.handle_input(StreamId::Stdio, 0, &text[..50]), 10_000);
        assert_eq!(rig.board.handle_input(StreamId::Stdio, 20, &text[20..]), 30_000);
        heard.extend(std::iter::from_fn(|| hear(&mut rig, &mut receive, 4096)).flatten());
        assert!(heard == text);
    }
}

#[test]
fn input_is_taken_only_as_far_as_it_fits() {
    let mut rig = Rig::new(1);
    let taken = rig.board.handle_input(StreamId::Job, 0, &vec![0; 2 * STREAM_BUFFER_BYTES]);
    assert_eq!((taken, rig.board.input_room(StreamId::Job)), (STREAM_BUFFER_BYTES as u64, 0));
    assert_eq!(rig.board.mark().input, [0, taken, 0, 0]);
}

#[test]
fn output_pushes_back_for_as_long_as_it_takes_and_loses_nothing() {
    for mut rig in Rig::in_all_weathers() {
        let [mut transmit] = start(&mut rig, PORTS, [9]);
        let text = noise(6, STREAM_BUFFER_BYTES + 10_000);
        transmit.send(&mut rig, &[&text[..7], &text[7..]], &[]);
        rig.now.0 += 1 << 50;
        assert!(transmit.reap(&mut rig).is_none());
        assert!(
            rig.board.output(StreamId::Stderr, 0, &rig.board.mark()).bytes == &text[..STREAM_BUFFER_BYTES]
        );

        rig.board.acknowledge(StreamId::Stderr, 20_000);
        assert!(transmit.reap(&mut rig).is_some());
        let output = rig.board.output(StreamId::Stderr, 20_000, &rig.board.mark());
        assert!(output.offset == 20_000 && output.bytes == &text[20_000..]);
    }
}

#[test]
fn window_grows_while_output_is_taken_and_shrinks_when_it_is_not() {
    const MOST_BYTES: usize = 3 * STREAM_BUFFER_BYTES;
    let mut rig = Rig::new(1);
    rig.board.allow_windows(MOST_BYTES);
    let [mut transmit] = start(&mut rig, PORTS, [7]);
    let (text, mut taken) = (noise(7, 9 * STREAM_BUFFER_BYTES + 10_000), Vec::new());
    text.chunks(1_000_000).for_each(|chunk| _ = transmit.send(&mut rig, &[chunk], &[]));
    for window in [STREAM_BUFFER_BYTES, 2 * STREAM_BUFFER_BYTES, MOST_BYTES, MOST_BYTES] {
        rig.settle();
        let (mark, before) = (rig.board.mark(), taken.len());
        assert!(rig.board.is_stream_blocked_on_commit(&Mark::default()));
        assert!(!rig.board.is_stream_blocked_on_commit(&mark));
        let checkpoint = restored(&rig.board);
        while let bytes @ [_, ..] = checkpoint.output(StreamId::Stdio, taken.len() as u64, &mark).bytes {
            taken.extend_from_slice(bytes);
        }
        assert_eq!(taken.len() - before, window);
        rig.board.acknowledge(StreamId::Stdio, taken.len() as u64);
    }
    assert!(taken == text[..taken.len()]);
    rig.now.0 += GuestTime::TICKS_PER_SECOND;
    rig.step();
    assert_eq!(rig.board.output_room(StreamId::Stdio), STREAM_BUFFER_BYTES - 10_000);
}

#[test]
fn pages_of_a_request_are_expected_ahead_of_their_use() {
    let mut rig = Rig::new(1);
    let [mut transmit] = start(&mut rig, PORTS, [9]);
    transmit.send(&mut rig, &[&noise(8, 20 * PAGE_BYTES)], &[]);
    rig.settle();
    assert!((20..=21).contains(&rig.memory.expected.len()), "{:?}", rig.memory.expected);
}

/// Says whether the ports' device has asked for an interrupt since the last call.
fn take_interrupt(rig: &mut Rig) -> bool {
    rig.settle();
    let status = rig.load(register(PORTS, INTERRUPT_STATUS), 4);
    rig.store(register(PORTS, INTERRUPT_ACK), 4, status);
    status != 0
}

#[test]
fn with_event_indices_a_reader_that_is_behind_notifies_seldom_and_is_not_interrupted() {
    for mut rig in Rig::in_all_weathers() {
        let [mut outgoing, mut receive] = start_without(&mut rig, PORTS, [3, 6], 0);
        (0..QUEUE_SIZE).for_each(|_| _ = receive.send(&mut rig, &[], &[100]));
        tell(&mut rig, &mut outgoing, 2, PORT_OPEN);
        take_interrupt(&mut rig);
        let (text, mut heard) = (noise(9, 16_000), Vec::new());
        for end in [8_000, 8_100, 16_000] {
            rig.board.handle_input(StreamId::Stdio, 0, &text[..end]);
            assert!(take_interrupt(&mut rig), "a reader that has had everything waits for an interrupt");
            while let Some(used) = receive.reap(&mut rig) {
                heard.extend(used.bytes);
                receive.send(&mut rig, &[], &[100]);
                assert!(!take_interrupt(&mut rig));
            }
            assert!(heard == text[..end]);
        }
        assert!(receive.notifications <= 160 / 4, "{}", receive.notifications);
    }
}

#[test]
fn with_event_indices_every_write_is_seen_and_a_full_stream_is_not_notified() {
    for mut rig in Rig::in_all_weathers() {
        let [mut transmit] = start_without(&mut rig, PORTS, [9], 0);
        for count in 1..100 {
            transmit.send(&mut rig, &[b"x"], &[]);
            // The next write meets the device at a different point of its work each time.
            (0..count % 9).for_each(|_| _ = rig.step());
            transmit.send(&mut rig, &[b"y"], &[]);
            assert!(transmit.reap(&mut rig).is_some() && transmit.reap(&mut rig).is_some());
        }
        transmit.send(&mut rig, &[&noise(6, STREAM_BUFFER_BYTES)], &[]);
        rig.settle();
        let before = transmit.notifications;
        (0..10).for_each(|_| _ = transmit.send(&mut rig, &[b"z"], &[]));
        assert!(transmit.notifications <= before + 1);
        rig.board.acknowledge(StreamId::Stderr, 20_000);
        assert_eq!(std::iter::from_fn(|| transmit.reap(&mut rig)).count(), 11);
    }
}
