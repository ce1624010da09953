//! The registers of one virtio-mmio slot (section 4.2.2).

use serde::{Deserialize, Serialize};
use virtio_bindings::virtio_config::{
    VIRTIO_CONFIG_S_DRIVER_OK, VIRTIO_CONFIG_S_FEATURES_OK, VIRTIO_CONFIG_S_NEEDS_RESET, VIRTIO_F_VERSION_1,
};
use virtio_bindings::virtio_mmio::*;
use virtio_bindings::virtio_ring::{VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC};

use super::Occupant;
use super::queue::{Layout, Queue, Signals};
use crate::dma::Pass;
use crate::outside::Outside;
use crate::{AccessFault, RamSizes};

const MAGIC: u32 = u32::from_le_bytes(*b"virt");
const VERSION: u32 = 2;
/// Small drivers insist on the vendor that they were tested against.
const VENDOR: u32 = u32::from_le_bytes(*b"QEMU");
const TRANSPORT_FEATURES: u64 = 1 << VIRTIO_F_VERSION_1 | 1 << VIRTIO_RING_F_INDIRECT_DESC;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slot {
    occupant: Occupant,
    queues: Vec<Queue>,
    registers: Registers,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Registers {
    status: u32,
    interrupts: u32,
    device_features_half: u32,
    driver_features_half: u32,
    driver_features: u64,
    queue: u32,
}

impl Slot {
    pub(super) fn new(mut occupant: Occupant) -> Self {
        let queues = vec![Queue::default(); occupant.device().description().queues];
        Self { occupant, queues, registers: Registers::default() }
    }

    pub fn is_interrupting(&self) -> bool {
        self.registers.interrupts != 0
    }

    /// If it holds the memory device: the guest's sizes, and how much it has been offered beyond the first.
    pub fn offered_ram(&self) -> Option<(RamSizes, u64)> {
        let Occupant::Memory(memory) = &self.occupant else { return None };
        Some((memory.sizes, memory.requested_bytes))
    }

    /// Has that device offer all the RAM within an extent.
    pub fn offer_ram(&mut self, extent_bytes: u64) {
        if let Occupant::Memory(memory) = &mut self.occupant
            && memory.requested_bytes < memory.sizes.added_within(extent_bytes)
        {
            memory.requested_bytes = memory.sizes.added_within(extent_bytes);
            self.registers.interrupts |= VIRTIO_MMIO_INT_CONFIG;
        }
    }

    pub fn load(&mut self, offset: u64, bytes: u8) -> Result<u64, AccessFault> {
        match offset.checked_sub(VIRTIO_MMIO_CONFIG.into()) {
            Some(offset) => Ok(self.load_config(offset as usize, bytes.into())),
            None if bytes == 4 => Ok(self.load_register(offset as u32).into()),
            None => Err(AccessFault),
        }
    }

    pub fn store(&mut self, offset: u64, bytes: u8, value: u32) -> Result<(), AccessFault> {
        match offset as u32 {
            VIRTIO_MMIO_CONFIG.. => {}
            register if bytes == 4 => self.store_register(register, value),
            _ => return Err(AccessFault),
        }
        Ok(())
    }

    pub fn advance(&mut self, pass: &mut Pass, outside: &mut Outside) {
        let state = self.registers.status & (VIRTIO_CONFIG_S_DRIVER_OK | VIRTIO_CONFIG_S_NEEDS_RESET);
        if state != VIRTIO_CONFIG_S_DRIVER_OK {
            return self.occupant.device().idle(outside);
        }
        let device = self.occupant.device();
        if self.registers.driver_features & 1 << VIRTIO_RING_F_EVENT_IDX != 0 {
            self.queues
                .iter_mut()
                .enumerate()
                .for_each(|(index, queue)| queue.set_signals(device.signals(index)));
        }
        device.advance(&mut self.queues, pass, outside);
        for queue in &mut self.queues {
            pass.run(|ram| queue.publish(ram));
            queue.set_signals(Signals::Always);
            if queue.take_interrupt() {
                self.registers.interrupts |= VIRTIO_MMIO_INT_VRING;
            }
        }
        if pass.take_violation() {
            self.registers.status |= VIRTIO_CONFIG_S_NEEDS_RESET;
            self.registers.interrupts |= VIRTIO_MMIO_INT_CONFIG;
            self.occupant.device().idle(outside);
        }
    }

    fn load_config(&mut self, offset: usize, bytes: usize) -> u64 {
        let config = self.occupant.device().config();
        config.iter().skip(offset).take(bytes).rev().fold(0, |value, &byte| value << 8 | u64::from(byte))
    }

    fn load_register(&mut self, register: u32) -> u32 {
        let device = self.occupant.device().description();
        let queue = self.queues.get(self.registers.queue as usize);
        match (register, self.registers.device_features_half) {
            (VIRTIO_MMIO_MAGIC_VALUE, _) => MAGIC,
            (VIRTIO_MMIO_VERSION, _) => VERSION,
            (VIRTIO_MMIO_DEVICE_ID, _) => device.id,
            (VIRTIO_MMIO_VENDOR_ID, _) => VENDOR,
            (VIRTIO_MMIO_DEVICE_FEATURES, half @ 0..2) => (self.features() >> (32 * half)) as u32,
            (VIRTIO_MMIO_QUEUE_NUM_MAX, _) => queue.map_or(0, |_| device.max_queue_size.into()),
            (VIRTIO_MMIO_QUEUE_READY, _) => queue.is_some_and(Queue::is_ready).into(),
            (VIRTIO_MMIO_INTERRUPT_STATUS, _) => self.registers.interrupts,
            (VIRTIO_MMIO_STATUS, _) => self.registers.status,
            (VIRTIO_MMIO_CONFIG_GENERATION, _) => self.occupant.device().config_generation(),
            // There are no shared memory regions.
            (VIRTIO_MMIO_SHM_LEN_LOW..=VIRTIO_MMIO_SHM_BASE_HIGH, _) => u32::MAX,
            _ => 0,
        }
    }

    fn store_register(&mut self, register: u32, value: u32) {
        let registers = &mut self.registers;
        match register {
            VIRTIO_MMIO_DEVICE_FEATURES_SEL => registers.device_features_half = value,
            VIRTIO_MMIO_DRIVER_FEATURES_SEL => registers.driver_features_half = value,
            VIRTIO_MMIO_DRIVER_FEATURES => {
                set_half(&mut registers.driver_features, registers.driver_features_half, value);
            }
            VIRTIO_MMIO_QUEUE_SEL => registers.queue = value,
            VIRTIO_MMIO_QUEUE_NOTIFY => {
                if let Some(queue) = self.queues.get_mut(value as usize) {
                    queue.notify();
                }
            }
            VIRTIO_MMIO_INTERRUPT_ACK => registers.interrupts &= !value,
            VIRTIO_MMIO_STATUS if value == 0 => self.reset(),
            VIRTIO_MMIO_STATUS => self.set_status(value),
            _ => self.store_queue_register(register, value),
        }
    }

    fn store_queue_register(&mut self, register: u32, value: u32) {
        let max_size = self.occupant.device().description().max_queue_size;
        let Some(queue) = self.queues.get_mut(self.registers.queue as usize) else { return };
        if register == VIRTIO_MMIO_QUEUE_READY {
            return queue.set_ready(value & 1 != 0);
        }
        let Some(Layout { size, descriptors, available, used }) = queue.layout_mut() else { return };
        match register {
            // A size of zero fails the check of the layout.
            VIRTIO_MMIO_QUEUE_NUM => *size = if value <= max_size.into() { value as u16 } else { 0 },
            VIRTIO_MMIO_QUEUE_DESC_LOW => set_half(descriptors, 0, value),
            VIRTIO_MMIO_QUEUE_DESC_HIGH => set_half(descriptors, 1, value),
            VIRTIO_MMIO_QUEUE_AVAIL_LOW => set_half(available, 0, value),
            VIRTIO_MMIO_QUEUE_AVAIL_HIGH => set_half(available, 1, value),
            VIRTIO_MMIO_QUEUE_USED_LOW => set_half(used, 0, value),
            VIRTIO_MMIO_QUEUE_USED_HIGH => set_half(used, 1, value),
            _ => {}
        }
    }

    /// Only a reset clears a bit (section 2.1.1).
    fn set_status(&mut self, value: u32) {
        let unoffered = self.registers.driver_features & !self.features() != 0;
        let refused = if unoffered { VIRTIO_CONFIG_S_FEATURES_OK } else { 0 };
        self.registers.status |= value & 0xff & !refused;
    }

    fn reset(&mut self) {
        self.occupant.device().reset();
        self.queues.fill(Queue::default());
        self.registers = Registers::default();
    }

    fn features(&mut self) -> u64 {
        self.occupant.device().description().features | TRANSPORT_FEATURES
    }
}

fn set_half(word: &mut u64, half: u32, value: u32) {
    match half {
        0 => *word = *word & !0xffff_ffff | u64::from(value),
        1 => *word = *word & 0xffff_ffff | u64::from(value) << 32,
        _ => {}
    }
}
