//! Where each device lives, and which interrupt it raises. The map is that of QEMU's `virt` board.

use spanvm_units::{MAX_VCPUS, RAM_BASE};

/// A window of guest-physical addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    /// The first address.
    pub base: u64,
    /// The length.
    pub bytes: u64,
}

impl Window {
    /// How far into the window an address lies, if it does.
    pub fn offset_of(self, address: u64) -> Option<u64> {
        address.checked_sub(self.base).filter(|&offset| offset < self.bytes)
    }
}

/// The goldfish real-time clock.
pub const RTC: Window = Window { base: 0x10_1000, bytes: 0x1000 };
/// The PLIC, with one supervisor context per vCPU.
pub const PLIC: Window = Window { base: 0x0c00_0000, bytes: 0x20_0000 + MAX_VCPUS as u64 * 0x1000 };
/// The 16550 UART.
pub const UART: Window = Window { base: 0x1000_0000, bytes: 0x100 };
/// The virtio-mmio slots: the disks, then the network, the console, any other devices, and empty ones.
pub const VIRTIO: Window = Window { base: 0x1000_1000, bytes: VIRTIO_SLOTS as u64 * VIRTIO_SLOT_BYTES };
/// The IMSIC's supervisor files, one per vCPU.
pub const IMSIC: Window = Window { base: 0x2800_0000, bytes: MAX_VCPUS as u64 * IMSIC_FILE_BYTES };

/// How many virtio-mmio slots there are.
pub const VIRTIO_SLOTS: usize = 8;
/// The distance between virtio-mmio slots.
pub const VIRTIO_SLOT_BYTES: u64 = 0x1000;
/// The slots that the other devices leave.
pub const MAX_DISKS: usize = VIRTIO_SLOTS - 4;
/// The distance between IMSIC files.
pub const IMSIC_FILE_BYTES: u64 = 0x1000;
/// The highest vector that an IMSIC file takes.
pub const IMSIC_IDENTITIES: u32 = 255;

/// The PLIC source of the first virtio slot. The others follow it.
pub const VIRTIO_IRQ: u32 = 1;
/// The PLIC source of the UART.
pub const UART_IRQ: u32 = 10;
/// The PLIC source of the clock.
pub const RTC_IRQ: u32 = 11;
/// The highest PLIC source.
pub const PLIC_SOURCES: u32 = 31;

/// Where a Linux `Image` is loaded and entered.
pub const KERNEL_BASE: u64 = RAM_BASE + 0x20_0000;
/// The Ethernet address of the guest.
pub const GUEST_MAC: [u8; 6] = [0x52, 0x54, 0x00, 0x12, 0x34, 0x56];
