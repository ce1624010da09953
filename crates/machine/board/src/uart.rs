//! A 16550 UART's registers.
//!
//! The transmitter always looks empty: when the console is full it is the store that waits, because
//! drivers give up on a busy transmitter and overwrite it. The receiver's FIFO is the console's input
//! itself, so it never overruns.
//!
//! A driver that starts up reads the receiver blindly, to clear it, which would eat the first bytes of
//! input that came before the boot. So input shows only to a driver that listens: one that has enabled
//! the receive interrupt, or that polls the line status.

use serde::{Deserialize, Serialize};
use spanvm_units::VcpuId;

use crate::outside::Pipe;

const DATA: u64 = 0;
const INTERRUPT_ENABLE: u64 = 1;
const INTERRUPT_ID: u64 = 2;
const FIFO_CONTROL: u64 = 2;
const LINE_CONTROL: u64 = 3;
const MODEM_CONTROL: u64 = 4;
const LINE_STATUS: u64 = 5;
const MODEM_STATUS: u64 = 6;
const SCRATCH: u64 = 7;

const ENABLE_RECEIVED: u8 = 0x01;
const ENABLE_TRANSMITTED: u8 = 0x02;
const ID_NONE: u8 = 0x01;
const ID_TRANSMITTED: u8 = 0x02;
const ID_RECEIVED: u8 = 0x04;
const ID_FIFOS_ON: u8 = 0xc0;
const FIFO_ENABLE: u8 = 0x01;
const LINE_DIVISOR_LATCH: u8 = 0x80;
const MODEM_LOOPBACK: u8 = 0x10;
const STATUS_DATA_READY: u8 = 0x01;
const STATUS_TRANSMITTER_EMPTY: u8 = 0x60;
/// Carrier detect, data set ready and clear to send.
const MODEM_CONNECTED: u8 = 0xb0;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Uart {
    interrupt_enable: u8,
    line_control: u8,
    modem_control: u8,
    scratch: u8,
    divisor: [u8; 2],
    fifos_on: bool,
    /// The transmitter has emptied, and the driver has not heard of it.
    transmitted: bool,
    looped_back: Option<u8>,
    /// The vCPUs, modulo 64, that have read the line status since any register but that and the receiver was used.
    status_readers: u64,
    /// Whether one of them has read it twice.
    polled: bool,
}

impl Uart {
    pub fn load(&mut self, from: VcpuId, offset: u64, input: &mut Pipe) -> u8 {
        let reader = 1 << (from.0 % 64);
        (self.status_readers, self.polled) = match offset {
            LINE_STATUS => (self.status_readers | reader, self.polled || self.status_readers & reader != 0),
            DATA => (self.status_readers, self.polled),
            _ => (0, false),
        };
        match offset {
            DATA | INTERRUPT_ENABLE if self.divisor_latched() => self.divisor[offset as usize],
            DATA => self.receive(input).unwrap_or(0),
            INTERRUPT_ENABLE => self.interrupt_enable,
            INTERRUPT_ID => self.take_interrupt(input) | if self.fifos_on { ID_FIFOS_ON } else { 0 },
            LINE_CONTROL => self.line_control,
            MODEM_CONTROL => self.modem_control,
            LINE_STATUS if self.has_data(input) => STATUS_TRANSMITTER_EMPTY | STATUS_DATA_READY,
            LINE_STATUS => STATUS_TRANSMITTER_EMPTY,
            MODEM_STATUS => self.modem_status(),
            SCRATCH => self.scratch,
            _ => 0,
        }
    }

    /// Returns the byte that this store transmits, if it does.
    pub fn store(&mut self, offset: u64, value: u8) -> Option<u8> {
        (self.status_readers, self.polled) = (0, false);
        match offset {
            DATA | INTERRUPT_ENABLE if self.divisor_latched() => self.divisor[offset as usize] = value,
            DATA => return self.transmit(value),
            INTERRUPT_ENABLE => {
                self.transmitted |= value & !self.interrupt_enable & ENABLE_TRANSMITTED != 0;
                self.interrupt_enable = value & 0x0f;
            }
            FIFO_CONTROL => self.fifos_on = value & FIFO_ENABLE != 0,
            LINE_CONTROL => self.line_control = value,
            MODEM_CONTROL => self.modem_control = value & 0x1f,
            SCRATCH => self.scratch = value,
            _ => {}
        }
        None
    }

    pub fn is_interrupting(&self, input: &Pipe) -> bool {
        self.interrupt(input) != ID_NONE
    }

    fn interrupt(&self, input: &Pipe) -> u8 {
        if self.interrupt_enable & ENABLE_RECEIVED != 0 && self.has_data(input) {
            ID_RECEIVED
        } else if self.interrupt_enable & ENABLE_TRANSMITTED != 0 && self.transmitted {
            ID_TRANSMITTED
        } else {
            ID_NONE
        }
    }

    fn take_interrupt(&mut self, input: &Pipe) -> u8 {
        let id = self.interrupt(input);
        self.transmitted &= id != ID_TRANSMITTED;
        id
    }

    fn transmit(&mut self, byte: u8) -> Option<u8> {
        self.transmitted = true;
        if self.in_loopback() {
            self.looped_back = Some(byte);
            return None;
        }
        Some(byte)
    }

    fn receive(&mut self, input: &mut Pipe) -> Option<u8> {
        self.looped_back.take().or_else(|| if self.is_listening() { input.pop() } else { None })
    }

    fn has_data(&self, input: &Pipe) -> bool {
        self.looped_back.is_some() || (self.is_listening() && !input.is_empty())
    }

    fn is_listening(&self) -> bool {
        !self.in_loopback() && (self.interrupt_enable & ENABLE_RECEIVED != 0 || self.polled)
    }

    fn modem_status(&self) -> u8 {
        if !self.in_loopback() {
            return MODEM_CONNECTED;
        }
        // DTR is wired to DSR, RTS to CTS, OUT1 to RI and OUT2 to DCD.
        let outputs = self.modem_control;
        (outputs & 0x01) << 5 | (outputs & 0x02) << 3 | (outputs & 0x0c) << 4
    }

    fn divisor_latched(&self) -> bool {
        self.line_control & LINE_DIVISOR_LATCH != 0
    }

    fn in_loopback(&self) -> bool {
        self.modem_control & MODEM_LOOPBACK != 0
    }
}
