//! The guest's end of the console stream, which the UART and the SBI console share.
//!
//! Writers are served in arrival order. When the stream is full they wait, so a client that is merely
//! slow loses nothing. But a guest may run for days with no client, and its kernel must not hang on a
//! log message. So once a full stream has seen no acknowledgment for a while, its oldest bytes make
//! way, until a client acknowledges something again.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use spanvm_units::{GuestTime, PAGE_BYTES, VcpuId};

use crate::dma::{Ram, RamExtent, Stop};
use crate::outside::{Pipe, Stream};
use crate::{AccessFault, Event};

/// How long a full console waits for its client. This is twice the longest failover, and half of what
/// Linux calls a soft lockup.
pub const CONSOLE_PATIENCE_TICKS: u64 = 10 * GuestTime::TICKS_PER_SECOND;
const DROP_BYTES: usize = 64 << 10;
/// The SBI lets a call do part of its work, so one vCPU cannot keep the console for long.
const MAX_TRANSFER_BYTES: u64 = 64 << 10;

/// Which way an SBI console call moves bytes, as the guest sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Transfer {
    Read,
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Job {
    Byte(u8),
    Buffer { transfer: Transfer, address: u64, len: usize, done: usize },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terminal {
    /// At most one job per vCPU, because each waits for its reply.
    waiting: VecDeque<(VcpuId, Job)>,
    client: Client,
    /// Whether the first job waits for room.
    blocked: bool,
}

/// What is known of whoever reads the console.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Client {
    acknowledged: u64,
    /// When to stop waiting for it, if the stream has filled since its last acknowledgment.
    absent_from: Option<GuestTime>,
}

impl Terminal {
    /// Prints a byte, and returns the reply unless that must wait.
    pub fn print(&mut self, from: VcpuId, byte: u8, output: &mut Pipe) -> Option<u64> {
        if self.waiting.is_empty() && output.room() > 0 {
            output.push(&[byte]);
            return Some(0);
        }
        self.waiting.push_back((from, Job::Byte(byte)));
        None
    }

    /// Takes an SBI console call, and returns the reply unless that must wait.
    pub fn submit(
        &mut self,
        from: VcpuId,
        transfer: Transfer,
        address: u64,
        len: u64,
        ram: RamExtent,
    ) -> Result<Option<u64>, AccessFault> {
        if len == 0 {
            return Ok(Some(0));
        }
        if !ram.contains(address, len) {
            return Err(AccessFault);
        }
        let len = len.min(MAX_TRANSFER_BYTES) as usize;
        self.waiting.push_back((from, Job::Buffer { transfer, address, len, done: 0 }));
        Ok(None)
    }

    pub fn handle_acknowledgment(&mut self, offset: u64) {
        if offset > self.client.acknowledged {
            self.client = Client { acknowledged: offset, absent_from: None };
        }
    }

    pub fn excuse_client(&mut self, since: GuestTime) {
        self.client.absent_from.take_if(|absent_from| *absent_from > since);
    }

    pub fn deadline(&self) -> Option<GuestTime> {
        self.client.absent_from.filter(|_| self.blocked)
    }

    pub fn advance(
        &mut self,
        ram: &mut Ram,
        stream: &mut Stream,
        events: &mut VecDeque<Event>,
        now: GuestTime,
    ) -> Result<(), Stop> {
        self.blocked = false;
        while let Some((to, job)) = self.waiting.front_mut() {
            if let Some(value) = job.advance(ram, stream)? {
                events.push_back(Event::Reply { to: *to, result: Ok(value) });
                self.waiting.pop_front();
            } else if self.client.is_absent(now) {
                stream.output.discard(DROP_BYTES);
            } else {
                self.blocked = true;
                break;
            }
        }
        Ok(())
    }
}

impl Client {
    /// Asked whenever the stream is full.
    fn is_absent(&mut self, now: GuestTime) -> bool {
        now >= *self.absent_from.get_or_insert(GuestTime(now.0.saturating_add(CONSOLE_PATIENCE_TICKS)))
    }
}

impl Job {
    /// Returns the reply, or `None` if the output is full.
    fn advance(&mut self, ram: &mut Ram, stream: &mut Stream) -> Result<Option<u64>, Stop> {
        let Stream { input, output } = stream;
        match self {
            Self::Byte(_) if output.room() == 0 => Ok(None),
            Self::Byte(byte) => {
                output.push(&[*byte]);
                Ok(Some(0))
            }
            Self::Buffer { transfer: Transfer::Write, address, len, done } => {
                let mut page = [0; PAGE_BYTES];
                while done < len && output.room() > 0 {
                    let wanted = (*len - *done).min(output.room()).min(PAGE_BYTES);
                    let copied = ram.read_some(*address + *done as u64, &mut page[..wanted])?;
                    output.push(&page[..copied]);
                    *done += copied;
                }
                Ok((done == len).then_some(*done as u64))
            }
            Self::Buffer { transfer: Transfer::Read, address, len, done } => {
                while done < len && !input.is_empty() {
                    let wanted = (*len - *done).min(input.bytes().len());
                    let copied = ram.write_some(*address + *done as u64, &input.bytes()[..wanted])?;
                    input.discard(copied);
                    *done += copied;
                }
                Ok(Some(*done as u64))
            }
        }
    }
}
