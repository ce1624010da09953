//! Virtio 1.2 devices on the MMIO transport, with split queues.
//!
//! A device has taken a request only as far as its saved state says, so it can stop at any access to
//! guest memory and go on later, on any node. A driver that breaks the rules stops its device, which
//! then says that it needs a reset (section 2.1.2).

mod block;
mod chain;
mod console;
mod fs;
mod memory;
mod mmio;
mod net;
mod queue;

use serde::{Deserialize, Serialize};

pub(crate) use mmio::Slot;

use crate::Config;
use crate::dma::Pass;
use crate::layout::{MAX_DISKS, VIRTIO_SLOTS};
use crate::outside::Outside;
use block::Block;
use console::Console;
use fs::Fs;
use memory::Memory;
use net::Net;
use queue::{Queue, Signals};

/// What the transport needs of a device.
trait Device {
    fn description(&self) -> Description;

    /// The configuration space.
    fn config(&self) -> Vec<u8>;

    /// A number that changes with that (section 2.5).
    fn config_generation(&self) -> u32 {
        0
    }

    /// Forgets everything that the driver has done.
    fn reset(&mut self);

    /// Gives each of the device's tasks its turn. Only called while a driver is running.
    fn advance(&mut self, queues: &mut [Queue], pass: &mut Pass, outside: &mut Outside);

    /// How a queue uses event indices, if the device offers them and the driver has agreed.
    fn signals(&self, _queue: usize) -> Signals {
        Signals::OnEvent
    }

    /// Called in place of `advance` while no driver is running.
    fn idle(&mut self, _outside: &mut Outside) {}
}

#[derive(Clone, Copy, Default)]
struct Description {
    id: u32,
    /// The device's own feature bits, without the transport's.
    features: u64,
    queues: usize,
    max_queue_size: u16,
}

/// Whatever is in a slot, as plain data.
///
/// Snapshots name a variant by its position, which is so the version of a saved device. A new device, or a new layout of an
/// old one, is a new variant at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Occupant {
    Block(Block),
    Net(Net),
    Console(Box<Console>),
    Fs(Fs),
    Vacancy(Vacancy),
    Memory(Memory),
}

impl Occupant {
    fn device(&mut self) -> &mut dyn Device {
        match self {
            Self::Block(block) => block,
            Self::Net(net) => net,
            Self::Console(console) => console.as_mut(),
            Self::Fs(fs) => fs,
            Self::Vacancy(vacancy) => vacancy,
            Self::Memory(memory) => memory,
        }
    }
}

/// Device 0, which tells a driver that probes every slot to move on (section 4.2.3.1.1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Vacancy;

impl Device for Vacancy {
    fn description(&self) -> Description {
        Description::default()
    }

    fn config(&self) -> Vec<u8> {
        Vec::new()
    }

    fn reset(&mut self) {}

    fn advance(&mut self, _: &mut [Queue], _: &mut Pass, _: &mut Outside) {}
}

/// How many slots hold a device.
pub(crate) fn occupied_slots(config: &Config) -> usize {
    occupants(config).count()
}

/// Every slot, as at power-on.
pub(crate) fn slots(config: &Config) -> Vec<Slot> {
    assert!(config.disks.len() <= MAX_DISKS, "more disks than virtio slots");
    let vacancies = std::iter::repeat(Occupant::Vacancy(Vacancy));
    occupants(config).chain(vacancies).take(VIRTIO_SLOTS).map(Slot::new).collect()
}

fn occupants(config: &Config) -> impl Iterator<Item = Occupant> {
    let disks =
        config.disks.iter().enumerate().map(|(disk, config)| Occupant::Block(Block::new(disk, config)));
    disks
        .chain([Occupant::Net(Net::default()), Occupant::Console(Box::default())])
        .chain(config.has_host_files.then(|| Occupant::Fs(Fs::default())))
        .chain((config.spare_ram_bytes > 0).then(|| Occupant::Memory(Memory::new(config.ram_sizes()))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::growth::RamSizes;

    /// No guest in `tests/formats` has these two.
    #[test]
    fn shares_and_added_memory_are_read_as_releases_saved_them() {
        let mut memory = Memory::new(RamSizes { boot_bytes: 1, most_bytes: 2 });
        memory.requested_bytes = 3;
        let saved: [(&[u8], _); 2] = [
            (&[3, 0, 0, 0], Occupant::Fs(Fs::default())),
            (&[5, 1, 2, 3, 0, 0, 0], Occupant::Memory(memory)),
        ];
        for (bytes, device) in saved {
            assert_eq!(postcard::take_from_bytes(bytes), Ok((device, &[][..])));
        }
    }
}
