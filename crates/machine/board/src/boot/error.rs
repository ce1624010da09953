//! Why a guest cannot boot. Each reason is one line, which says what to do about it.

use spanvm_units::{MAX_RAM_BYTES, MAX_VCPUS, RAM_BASE};

use crate::layout::{KERNEL_BASE, MAX_DISKS};

const MIB: u64 = 1 << 20;

/// Why a guest cannot boot.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum BootError {
    #[error(
        "the kernel is neither a RISC-V Linux Image nor an ELF executable; \
         give --kernel one of those, plain or gzipped"
    )]
    UnknownFormat,
    #[error("the kernel is compressed with {0}; unpack it first, or use one that is plain or gzipped")]
    UnsupportedCompression(String),
    #[error("the kernel is for another kind of CPU; use one built for 64-bit little-endian RISC-V")]
    WrongArchitecture,
    #[error("the kernel is damaged ({0}); build or fetch it again")]
    Damaged(String),
    #[error("the kernel is larger than {} MiB once unpacked; check that it is the right file", .max_bytes / MIB)]
    KernelTooLarge { max_bytes: u64 },
    #[error(
        "the kernel asks to be loaded at {0:#x}, but RAM starts at {RAM_BASE:#x}; \
         link it at {KERNEL_BASE:#x}, or for Linux use arch/riscv/boot/Image and not vmlinux"
    )]
    OutsideRam(u64),
    #[error(
        "loading the kernel takes {} MiB but the guest has {} MiB; raise --memory",
        .needed_bytes.div_ceil(MIB), .ram_bytes / MIB
    )]
    TooLittleRam { needed_bytes: u64, ram_bytes: u64 },
    #[error(
        "a guest cannot have {0} bytes of RAM; give --memory a multiple of 4K, up to {max}T",
        max = MAX_RAM_BYTES >> 40
    )]
    RamSize(u64),
    #[error("a guest cannot have {0} vCPUs; give --cpus a number from 1 to {MAX_VCPUS}")]
    Vcpus(usize),
    #[error("a guest cannot have {0} disks; give it at most {MAX_DISKS}")]
    Disks(usize),
    #[error("the kernel command line is {bytes} bytes long, and Linux reads {max_bytes}; shorten --append")]
    CmdlineTooLong { bytes: usize, max_bytes: usize },
    #[error("the kernel command line holds a NUL character; take it out of --append")]
    CmdlineNul,
    #[error("the NUMA nodes do not share out the guest's vCPUs and RAM in order; please report this bug")]
    Numa,
    #[error("the device tree could not be written ({0}); please report this bug")]
    DeviceTree(String),
}

impl From<vm_fdt::Error> for BootError {
    fn from(error: vm_fdt::Error) -> Self {
        Self::DeviceTree(error.to_string())
    }
}
