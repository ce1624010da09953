//! The UART, the SBI console, and the stream that they share.

use spanvm_board::layout::{UART, UART_IRQ};
use spanvm_board::{
    AccessFault, CONSOLE_PATIENCE_TICKS, ClientId, Halt, Mark, Output, Request, STREAM_BUFFER_BYTES, StreamId,
};
use spanvm_units::{GuestTime, RAM_BASE, VcpuId};

use crate::rig::*;

const DATA: u64 = UART.base;
const INTERRUPT_ENABLE: u64 = UART.base + 1;
const INTERRUPT_ID: u64 = UART.base + 2;
const LINE_CONTROL: u64 = UART.base + 3;
const MODEM_CONTROL: u64 = UART.base + 4;
const LINE_STATUS: u64 = UART.base + 5;

const CHUNK: Request = Request::ConsoleWrite { address: RAM_BASE, len: 64 << 10 };

fn printed(rig: &Rig) -> Output<'_> {
    rig.board.output(StreamId::Console, 0, &rig.board.mark())
}

fn rig_with_full_console() -> Rig {
    let mut rig = Rig::new(4);
    (0..STREAM_BUFFER_BYTES >> 16).for_each(|_| assert_eq!(rig.request(0, CHUNK), Some(Ok(64 << 10))));
    rig
}

#[test]
fn uart_and_sbi_print_to_one_stream_in_order() {
    for mut rig in Rig::in_all_weathers() {
        let text = noise(3, 10_000);
        rig.memory.put(RAM_BASE + 4000, &text);
        rig.store(DATA, 1, b'<'.into());
        let write = Request::ConsoleWrite { address: RAM_BASE + 4000, len: 10_000 };
        rig.board.handle_request(VcpuId(1), write, rig.now);
        assert_eq!(rig.request(2, Request::ConsoleWriteByte(b'>')), Some(Ok(0)));
        assert_eq!(rig.replies, [(VcpuId(1), Ok(10_000))]);
        assert!(printed(&rig).bytes == [b"<", &text[..], b">"].concat());
    }
}

#[test]
fn output_and_halt_show_only_up_to_the_mark() {
    let mut rig = Rig::new(1);
    rig.store(DATA, 1, b'a'.into());
    let committed = rig.board.mark();
    rig.store(DATA, 1, b'b'.into());
    assert_eq!(rig.request(0, Request::Halt(Halt::Reboot)), None);

    assert_eq!(rig.board.output(StreamId::Console, 0, &Mark::default()).bytes, b"");
    assert_eq!(rig.board.output(StreamId::Console, 0, &committed).bytes, b"a");
    assert_eq!(rig.board.output(StreamId::Console, 2, &committed), Output { offset: 2, bytes: b"" });
    assert_eq!((rig.board.halt(&committed), rig.board.halt(&rig.board.mark())), (None, Some(Halt::Reboot)));
}

#[test]
fn slow_client_loses_nothing() {
    let mut rig = rig_with_full_console();
    for acknowledged in 1..100 {
        assert_eq!(rig.request(1, Request::Store { address: DATA, bytes: 1, value: 1 }), None);
        rig.now.0 += CONSOLE_PATIENCE_TICKS - 1;
        rig.settle();
        assert_eq!((printed(&rig).offset, rig.replies.len()), (acknowledged - 1, 0));
        rig.board.acknowledge(StreamId::Console, acknowledged);
        rig.settle();
        assert_eq!((rig.replies.pop(), rig.board.deadline()), (Some((VcpuId(1), Ok(0))), None));
    }
}

#[test]
fn absent_client_stalls_the_guest_once_and_the_offset_shows_what_it_missed() {
    let mut rig = rig_with_full_console();
    assert_eq!(rig.request(1, CHUNK), None);
    assert_eq!(rig.board.deadline(), Some(GuestTime(CONSOLE_PATIENCE_TICKS)));
    rig.now.0 = CONSOLE_PATIENCE_TICKS;
    (0..99).for_each(|_| assert!(rig.request(0, CHUNK).is_some()));
    assert_eq!((printed(&rig).offset, printed(&rig).bytes.len()), (100 << 16, STREAM_BUFFER_BYTES));
    assert_eq!(rig.board.deadline(), None);

    rig.board.acknowledge(StreamId::Console, (100 << 16) + 1);
    assert_eq!(rig.request(0, CHUNK), None, "a client that is back is waited for again");
}

#[test]
fn client_that_is_given_nothing_is_not_absent_unless_it_was_before() {
    let mut rig = rig_with_full_console();
    assert_eq!(rig.request(1, CHUNK), None);
    rig.now.0 = 5 * CONSOLE_PATIENCE_TICKS;
    rig.board.excuse_client(GuestTime(CONSOLE_PATIENCE_TICKS - 1));
    rig.settle();
    assert_eq!((printed(&rig).offset, rig.replies.len()), (0, 0));

    rig.now.0 += CONSOLE_PATIENCE_TICKS;
    rig.board.excuse_client(rig.now);
    rig.settle();
    assert_eq!((printed(&rig).offset, rig.replies.len()), (1 << 16, 1));
}

#[test]
fn sbi_console_reads_what_is_there_and_refuses_wild_buffers() {
    for mut rig in Rig::in_all_weathers() {
        rig.board.handle_input(StreamId::Console, 0, b"hello");
        let address = RAM_BASE + 4094;
        for (len, read) in [(4, &b"hell"[..]), (4, b"o"), (4, b"")] {
            assert_eq!(rig.request(0, Request::ConsoleRead { address, len }), Some(Ok(read.len() as u64)));
            assert_eq!(rig.memory.get(address, read.len()), read);
        }
        for (address, len) in [(0, 1), (RAM_BASE, u64::MAX), (RAM_BASE + RAM_BYTES - 1, 2)] {
            assert_eq!(rig.request(0, Request::ConsoleWrite { address, len }), Some(Err(AccessFault)));
        }
    }
}

#[test]
fn driver_that_clears_the_receiver_eats_no_early_input() {
    let mut rig = Rig::new(2);
    rig.board.handle_input(StreamId::Console, 0, b"ls");
    // Linux starts up on one vCPU while its handler runs on another.
    for (vcpu, address) in
        [(0, LINE_STATUS), (0, DATA), (0, INTERRUPT_ID), (1, LINE_STATUS), (0, LINE_STATUS), (0, DATA)]
    {
        rig.request(vcpu, Request::Load { address, bytes: 1 });
    }
    rig.store(INTERRUPT_ENABLE, 1, 1);
    for byte in *b"ls" {
        assert!(rig.is_pending(UART_IRQ));
        assert_eq!((rig.load(INTERRUPT_ID, 1), rig.load(LINE_STATUS, 1) & 1), (4, 1));
        assert_eq!(rig.load(DATA, 1), byte.into());
    }
    assert!(!rig.is_pending(UART_IRQ));
}

#[test]
fn driver_that_polls_gets_input() {
    let mut rig = Rig::new(1);
    rig.board.handle_input(StreamId::Console, 0, b"ls");
    for byte in *b"ls" {
        assert!((0..2).any(|_| rig.load(LINE_STATUS, 1) & 1 == 1));
        assert_eq!(rig.load(DATA, 1), byte.into());
    }
}

#[test]
fn transmitter_interrupts_when_enabled_and_after_each_byte() {
    let mut rig = Rig::new(1);
    for (address, value) in [(INTERRUPT_ENABLE, 2), (DATA, 0)] {
        rig.store(address, 1, value);
        assert!(rig.is_pending(UART_IRQ));
        assert_eq!([rig.load(INTERRUPT_ID, 1), rig.load(INTERRUPT_ID, 1)], [2, 1]);
    }
}

#[test]
fn divisor_and_loopback_print_nothing() {
    let mut rig = Rig::new(1);
    for (address, mode) in [(LINE_CONTROL, 0x80), (MODEM_CONTROL, 0x10)] {
        rig.store(address, 1, mode);
        rig.store(DATA, 1, 24);
        assert_eq!(rig.load(DATA, 1), 24);
        rig.store(address, 1, 0);
    }
    assert_eq!(printed(&rig).bytes, b"");
}

#[test]
fn output_input_and_the_halt_outrun_a_snapshot_once_released_and_a_new_client_does_not() {
    let deeds: [fn(&mut Rig); 3] = [
        |rig| rig.store(DATA, 1, b'b'.into()),
        |rig| _ = rig.board.handle_input(StreamId::Console, 0, b"c"),
        |rig| _ = rig.request(0, Request::Halt(Halt::Shutdown { reason: 0 })),
    ];
    for deed in deeds {
        let mut rig = Rig::new(1);
        rig.store(DATA, 1, b'a'.into());
        rig.board.handle_snapshot();
        rig.board.handle_claim(ClientId(7));
        let committed = rig.board.mark();
        deed(&mut rig);
        let board = restored(&rig.board);
        assert!(!board.has_outrun_snapshot(&committed) && board.has_outrun_snapshot(&board.mark()));
        // Output that is held may be behind the snapshot.
        assert!(!board.has_outrun_snapshot(&Default::default()));
    }
}
