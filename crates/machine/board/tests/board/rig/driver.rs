//! A virtio driver, written from the specification with none of the board's constants.
//!
//! It puts every ring and buffer across the end of a page, where a device is most likely to go wrong.

use std::collections::HashMap;

use spanvm_board::Request;

use super::Rig;

pub const STATUS: u64 = 0x70;
pub const INTERRUPT_STATUS: u64 = 0x60;
pub const INTERRUPT_ACK: u64 = 0x64;
pub const NEEDS_RESET: u64 = 0x40;

pub const NEXT: u16 = 1;
pub const WRITE: u16 = 2;
pub const INDIRECT: u16 = 4;

const EVENT_INDEX: u64 = 1 << 29;

pub const QUEUE_SIZE: u16 = 32;

pub fn register(slot: u64, offset: u64) -> u64 {
    0x1000_1000 + slot * 0x1000 + offset
}

pub fn descriptor(address: u64, len: u32, flags: u16, next: u16) -> Vec<u8> {
    [&address.to_le_bytes()[..], &len.to_le_bytes(), &flags.to_le_bytes(), &next.to_le_bytes()].concat()
}

/// The driver's end of a queue.
pub struct Ring {
    slot: u64,
    index: u64,
    pub descriptors: u64,
    pub available: u64,
    pub used: u64,
    free: Vec<u16>,
    chains: HashMap<u16, Lent>,
    offered: u16,
    has_event_index: bool,
    pub notifications: usize,
    reaped: u16,
}

/// A chain that the device has.
struct Lent {
    entries: Vec<u16>,
    writable: Vec<(u64, usize)>,
}

/// A chain that the device has given back.
#[derive(Debug)]
pub struct Used {
    pub head: u16,
    /// How much the device says that it wrote.
    pub written: usize,
    /// All of the writable buffers.
    pub bytes: Vec<u8>,
}

/// Resets a device and brings it up with these queues, and with no event indices.
pub fn start<const N: usize>(rig: &mut Rig, slot: u64, queues: [u64; N]) -> [Ring; N] {
    start_without(rig, slot, queues, EVENT_INDEX)
}

/// The same, with all features but these.
pub fn start_without<const N: usize>(rig: &mut Rig, slot: u64, queues: [u64; N], refused: u64) -> [Ring; N] {
    rig.store(register(slot, STATUS), 4, 0);
    for half in 0..2 {
        rig.store(register(slot, 0x14), 4, half);
        let features = rig.load(register(slot, 0x10), 4) & !(refused >> (32 * half));
        rig.store(register(slot, 0x24), 4, half);
        rig.store(register(slot, 0x20), 4, features);
    }
    rig.store(register(slot, STATUS), 4, 0xb);
    let rings = queues
        .map(|index| Ring { has_event_index: refused & EVENT_INDEX == 0, ..Ring::new(rig, slot, index) });
    rig.store(register(slot, STATUS), 4, 0xf);
    assert_eq!(rig.load(register(slot, STATUS), 4), 0xf);
    rings
}

impl Ring {
    fn new(rig: &mut Rig, slot: u64, index: u64) -> Self {
        let [descriptors, available, used] = [488, 6, 16].map(|skew| rig.memory.allocate(1024, skew));
        // As any driver must (virtio 1.2, section 4.2.3.2), since an earlier buffer may have been here.
        [descriptors, available, used].into_iter().for_each(|part| rig.memory.put(part, &[0; 1024]));
        rig.store(register(slot, 0x30), 4, index);
        rig.store(register(slot, 0x38), 4, QUEUE_SIZE.into());
        for (offset, address) in [(0x80, descriptors), (0x90, available), (0xa0, used)] {
            rig.store(register(slot, offset), 4, address & 0xffff_ffff);
            rig.store(register(slot, offset + 4), 4, address >> 32);
        }
        rig.store(register(slot, 0x44), 4, 1);
        let (free, chains) = ((0..QUEUE_SIZE).collect(), HashMap::new());
        Self {
            slot,
            index,
            descriptors,
            available,
            used,
            free,
            chains,
            offered: 0,
            has_event_index: false,
            notifications: 0,
            reaped: 0,
        }
    }

    /// Offers a chain of buffers to be read and then of lengths to be written, and returns its head.
    /// Every other chain goes in an indirect table.
    pub fn send(&mut self, rig: &mut Rig, readable: &[&[u8]], writable: &[usize]) -> u16 {
        let mut buffers = Vec::new();
        for bytes in readable {
            let address = rig.memory.allocate(bytes.len(), 3);
            rig.memory.put(address, bytes);
            buffers.push((address, bytes.len(), 0));
        }
        let writable: Vec<_> = writable.iter().map(|&len| (rig.memory.allocate(len, 5), len)).collect();
        buffers.extend(writable.iter().map(|&(address, len)| (address, len, WRITE)));
        if self.offered % 2 == 1 {
            let table = rig.memory.allocate(16 * buffers.len(), 24);
            write_chain(rig, table, &Vec::from_iter(0..buffers.len() as u16), &buffers);
            buffers = vec![(table, 16 * buffers.len(), INDIRECT)];
        }
        let entries = self.free.split_off(self.free.len() - buffers.len());
        write_chain(rig, self.descriptors, &entries, &buffers);
        let head = entries[0];
        self.chains.insert(head, Lent { entries, writable });
        self.offer(rig, head);
        head
    }

    /// Offers whatever chain starts at this descriptor.
    pub fn offer(&mut self, rig: &mut Rig, head: u16) {
        let entry = u64::from(self.offered);
        self.offer_quietly(rig, head);
        if !self.has_event_index
            || rig.memory.get_number(self.used + 4 + 8 * u64::from(QUEUE_SIZE), 2) as u64 == entry
        {
            self.notifications += 1;
            self.notify(rig);
        }
    }

    pub fn offer_quietly(&mut self, rig: &mut Rig, head: u16) {
        rig.memory.put(self.available + 4 + 2 * u64::from(self.offered % QUEUE_SIZE), &head.to_le_bytes());
        self.offered = self.offered.wrapping_add(1);
        rig.memory.put(self.available + 2, &self.offered.to_le_bytes());
    }

    pub fn notify(&self, rig: &mut Rig) {
        rig.request(0, self.notification()).unwrap().unwrap();
    }

    pub fn notification(&self) -> Request {
        Request::Store { address: register(self.slot, 0x50), bytes: 4, value: self.index }
    }

    pub fn used_index(&self, rig: &mut Rig) -> u16 {
        rig.memory.get_number(self.used + 2, 2) as u16
    }

    /// The next chain that the device has given back, once it has done all that it can.
    pub fn reap(&mut self, rig: &mut Rig) -> Option<Used> {
        rig.settle();
        if self.used_index(rig) == self.reaped {
            return None;
        }
        let entry = self.used + 4 + 8 * u64::from(self.reaped % QUEUE_SIZE);
        self.reaped = self.reaped.wrapping_add(1);
        if self.has_event_index {
            rig.memory.put(self.available + 4 + 2 * u64::from(QUEUE_SIZE), &self.reaped.to_le_bytes());
        }
        let head = rig.memory.get_number(entry, 4) as u16;
        let Lent { entries, writable } =
            self.chains.remove(&head).expect("a chain came back that was not out");
        self.free.extend(entries);
        let bytes = writable.iter().flat_map(|&(address, len)| rig.memory.get(address, len)).collect();
        Some(Used { head, written: rig.memory.get_number(entry + 4, 4), bytes })
    }
}

fn write_chain(rig: &mut Rig, table: u64, entries: &[u16], buffers: &[(u64, usize, u16)]) {
    for (i, &(address, len, flags)) in buffers.iter().enumerate() {
        let (more, next) = entries.get(i + 1).map_or((0, 0), |&next| (NEXT, next));
        let bytes = descriptor(address, len as u32, flags | more, next);
        rig.memory.put(table + 16 * u64::from(entries[i]), &bytes);
    }
}
