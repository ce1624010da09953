//! The multiport virtio console (section 5.3): port `n` is stream `n`, and there is no port 0.
//!
//! No byte is dropped. Output stays in the guest while its stream is full. Input stays in its stream
//! until the guest has opened the port, because Linux discards what comes sooner.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use spanvm_units::PAGE_BYTES;
use virtio_bindings::virtio_ids::VIRTIO_ID_CONSOLE;
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;

use super::chain::{Chain, Message};
use super::queue::{Queue, Signals};
use super::{Description, Device};
use crate::dma::{Pass, Ram, Stop};
use crate::outside::{Outside, Pipe};
use crate::{STREAM_BUFFER_BYTES, StreamId};

const PORTS: [(StreamId, &str); 3] =
    [(StreamId::Job, "spanvm.job"), (StreamId::Stdio, "spanvm.stdio"), (StreamId::Stderr, "spanvm.stderr")];

const FEATURE_MULTIPORT: u64 = 1 << 1;
/// Linux gives every receive entry a page.
const QUEUE_SIZE: u16 = 128;
const CONTROL_RECEIVE_QUEUE: usize = 2;
const CONTROL_TRANSMIT_QUEUE: usize = 3;

const CONTROL_BYTES: usize = 8;
const DEVICE_READY: u16 = 0;
const DEVICE_ADD: u16 = 1;
const PORT_READY: u16 = 3;
const PORT_OPEN: u16 = 6;
const PORT_NAME: u16 = 7;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Console {
    /// In the order of [`PORTS`].
    ports: [Port; PORTS.len()],
    hearing: Option<Message>,
    telling: Option<Chain>,
    /// What the driver has yet to hear. Nothing is in it twice, which bounds it.
    notices: VecDeque<Notice>,
}

/// A control message to the driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Notice {
    /// A position in [`PORTS`].
    port: usize,
    event: u16,
}

impl Notice {
    fn encode(self) -> Vec<u8> {
        let (stream, name) = PORTS[self.port];
        let name = if self.event == PORT_NAME { name } else { "" };
        let (id, value) = (stream.index() as u32, 1u16);
        [&id.to_le_bytes()[..], &self.event.to_le_bytes(), &value.to_le_bytes(), name.as_bytes()].concat()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Port {
    open: bool,
    receiving: Option<Chain>,
    transmitting: Option<Chain>,
}

impl Port {
    fn receive(&mut self, queue: &mut Queue, ram: &mut Ram, input: &mut Pipe) -> Result<(), Stop> {
        while self.open && !input.is_empty() {
            let Some(chain) = queue.pop_into(&mut self.receiving, ram)? else { break };
            input.discard(chain.write_some(ram, input.bytes())?);
            // The count of bytes written has 32 bits, and a chain may be longer.
            let long_enough = chain.written() as usize >= STREAM_BUFFER_BYTES;
            if input.is_empty() || chain.writable_bytes() == 0 || long_enough {
                queue.finish(chain);
                self.receiving = None;
            }
        }
        Ok(())
    }

    fn transmit(&mut self, queue: &mut Queue, ram: &mut Ram, output: &mut Pipe) -> Result<(), Stop> {
        while output.room() > 0 {
            let Some(chain) = queue.pop_into(&mut self.transmitting, ram)? else { break };
            let mut page = [0; PAGE_BYTES];
            let copied = chain.read_some(ram, &mut page[..output.room().min(PAGE_BYTES)])?;
            output.push(&page[..copied]);
            if chain.readable_bytes() == 0 {
                queue.finish(chain);
                self.transmitting = None;
            }
        }
        Ok(())
    }
}

impl Console {
    fn hear(&mut self, queue: &mut Queue, ram: &mut Ram) -> Result<(), Stop> {
        while let Some(Message { chain, bytes }) = queue.pop_into(&mut self.hearing, ram)? {
            chain.read_until(ram, bytes, CONTROL_BYTES)?;
            queue.finish(chain);
            let control = bytes.first_chunk().copied().map(u64::from_le_bytes);
            self.hearing = None;
            if let Some(control) = control {
                self.handle_control(control as u32, (control >> 32) as u16, (control >> 48) != 0);
            }
        }
        Ok(())
    }

    fn handle_control(&mut self, id: u32, event: u16, value: bool) {
        let port = PORTS.iter().position(|(stream, _)| stream.index() == id as usize);
        match (event, port) {
            (DEVICE_READY, _) if value => (0..PORTS.len()).for_each(|port| self.post(port, DEVICE_ADD)),
            (PORT_READY, Some(port)) if value => {
                // Programs find a port by its name, so it must be open by the time it has one.
                self.post(port, PORT_OPEN);
                self.post(port, PORT_NAME);
            }
            (PORT_OPEN, Some(port)) => self.ports[port].open = value,
            _ => {}
        }
    }

    fn post(&mut self, port: usize, event: u16) {
        let notice = Notice { port, event };
        if !self.notices.contains(&notice) {
            self.notices.push_back(notice);
        }
    }

    fn tell(&mut self, queue: &mut Queue, ram: &mut Ram) -> Result<(), Stop> {
        while let Some(notice) = self.notices.front() {
            let Some(chain) = queue.pop_into(&mut self.telling, ram)? else { break };
            chain.write_all(ram, &notice.encode())?;
            queue.finish(chain);
            self.telling = None;
            self.notices.pop_front();
        }
        Ok(())
    }
}

impl Device for Console {
    fn description(&self) -> Description {
        // A pair of queues for each port, the absent port 0 included, and a pair for control.
        let queues = 2 * (StreamId::COUNT + 1);
        let features = FEATURE_MULTIPORT | 1 << VIRTIO_RING_F_EVENT_IDX;
        Description { id: VIRTIO_ID_CONSOLE, features, queues, max_queue_size: QUEUE_SIZE }
    }

    fn config(&self) -> Vec<u8> {
        let (columns_and_rows, max_ports) = (0u32, StreamId::COUNT as u32);
        [columns_and_rows.to_le_bytes(), max_ports.to_le_bytes()].concat()
    }

    fn reset(&mut self) {
        *self = Self::default();
    }

    fn signals(&self, queue: usize) -> Signals {
        let is_for_input = queue.is_multiple_of(2) && queue > CONTROL_TRANSMIT_QUEUE;
        if is_for_input { Signals::OnRefill } else { Signals::OnEvent }
    }

    fn advance(&mut self, queues: &mut [Queue], pass: &mut Pass, outside: &mut Outside) {
        pass.run(|ram| self.hear(&mut queues[CONTROL_TRANSMIT_QUEUE], ram));
        pass.run(|ram| self.tell(&mut queues[CONTROL_RECEIVE_QUEUE], ram));
        for (port, (id, _)) in self.ports.iter_mut().zip(PORTS) {
            let stream = outside.stream_mut(id);
            let receive_queue = 2 * (id.index() + 1);
            pass.run(|ram| port.receive(&mut queues[receive_queue], ram, &mut stream.input));
            pass.run(|ram| port.transmit(&mut queues[receive_queue + 1], ram, &mut stream.output));
        }
    }
}
