//! From a kernel file to the first contents of RAM.
//!
//! The kernel goes where it asks to. The initrd, and the device tree below it, go at the top of the
//! first GiB, as far as can be from a kernel that treats what follows it as free. Everything is checked
//! here, so that a guest which cannot boot is refused before it starts.

mod banks;
mod device_tree;
mod error;
mod kernel;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use spanvm_units::{MAX_RAM_BYTES, MAX_VCPUS, PAGE_BYTES, RAM_BASE};

pub use error::BootError;

use crate::Config;
use crate::layout::MAX_DISKS;
use device_tree::Machine;
use kernel::Format;

const LOW_RAM_BYTES: u64 = 1 << 30;
/// Linux cuts a longer command line short without a word.
const MAX_LINUX_CMDLINE_BYTES: usize = 1023;

/// Before it has a console, Linux allocates 16 MiB that must lie in one NUMA node. It boots with 17 in each, and panics with 16.
const LEAST_LINUX_NUMA_BYTES: u64 = 32 << 20;

/// The vCPUs and the RAM that are near each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumaNode {
    /// The vCPUs' numbers.
    pub vcpus: Range<u16>,
    /// Guest-physical addresses, in whole pages.
    pub ram: Range<u64>,
}

/// Bytes to put in RAM. The rest of RAM must be zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The guest-physical address of the first, not always at the start of a page.
    pub address: u64,
    /// The bytes.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// How to start a guest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    /// What RAM holds, in rising order and without overlap.
    pub segments: Vec<Segment>,
    /// Where vCPU 0 starts.
    pub entry: u64,
    /// The address of the device tree, for vCPU 0's `a1`.
    pub device_tree: u64,
}

/// Lays out a guest's boot. The kernel is an ELF executable or a Linux `Image`, and may be gzipped.
/// `numa` shares out all vCPUs and RAM in order, or is empty for one node. Linux is shown fewer, if they are too small for it.
pub fn prepare(
    kernel: &[u8],
    initrd: Option<&[u8]>,
    cmdline: &str,
    config: &Config,
    numa: &[NumaNode],
) -> Result<Boot, BootError> {
    check_config(config)?;
    let whole = [NumaNode { vcpus: 0..config.vcpus as u16, ram: RAM_BASE..RAM_BASE + config.ram_bytes }];
    let numa = if numa.is_empty() { &whole } else { numa };
    check_numa(numa, &whole[0])?;
    let kernel = kernel::load(kernel)?;
    check_cmdline(cmdline, kernel.format)?;

    let initrd = initrd.filter(|initrd| !initrd.is_empty());
    let initrd_bytes = initrd.map_or(0, |initrd| initrd.len() as u64);
    let least_bytes = if kernel.format == Format::Elf { 0 } else { LEAST_LINUX_NUMA_BYTES + initrd_bytes };
    let numa = &merge_if_small(numa, least_bytes);
    let banks = &if kernel.format == Format::Elf { banks::whole(numa) } else { banks::with_gaps(numa) };
    let describe = |initrd_address: u64| {
        let initrd = initrd.map(|_| initrd_address..initrd_address + initrd_bytes);
        Machine { config, numa, banks, cmdline, initrd, imsic: kernel.format == Format::Elf }.describe()
    };
    // The tree's size does not depend on the addresses in it.
    let tree_room = whole_pages(describe(0)?.len() as u64);
    let needed_bytes = whole_pages(kernel.end - RAM_BASE) + tree_room + whole_pages(initrd_bytes);
    if needed_bytes > config.ram_bytes {
        return Err(BootError::TooLittleRam { needed_bytes, ram_bytes: config.ram_bytes });
    }
    let top = RAM_BASE + config.ram_bytes.min(LOW_RAM_BYTES).max(needed_bytes);
    let initrd_address = top - whole_pages(initrd_bytes);
    let device_tree = initrd_address - tree_room;

    let mut segments = kernel.segments;
    segments.push(Segment { address: device_tree, bytes: describe(initrd_address)? });
    segments.extend(initrd.map(|initrd| Segment { address: initrd_address, bytes: initrd.to_vec() }));
    Ok(Boot { segments, entry: kernel.entry, device_tree })
}

fn check_config(config: &Config) -> Result<(), BootError> {
    if !(1..=MAX_VCPUS).contains(&config.vcpus) {
        Err(BootError::Vcpus(config.vcpus))
    } else if config.ram_bytes > MAX_RAM_BYTES || !config.ram_bytes.is_multiple_of(PAGE_BYTES as u64) {
        Err(BootError::RamSize(config.ram_bytes))
    } else if config.disks.len() > MAX_DISKS {
        Err(BootError::Disks(config.disks.len()))
    } else {
        Ok(())
    }
}

fn check_numa(numa: &[NumaNode], whole: &NumaNode) -> Result<(), BootError> {
    let shared_out = tiles(numa.iter().map(|node| node.vcpus.clone()), &whole.vcpus)
        && tiles(numa.iter().map(|node| node.ram.clone()), &whole.ram);
    if shared_out { Ok(()) } else { Err(BootError::Numa) }
}

/// Unless some node has `least_bytes`, joins neighbours until all have, or one is left.
fn merge_if_small(numa: &[NumaNode], least_bytes: u64) -> Vec<NumaNode> {
    let is_small = |node: &NumaNode| node.ram.end - node.ram.start < least_bytes;
    if !numa.iter().all(is_small) {
        return numa.to_vec();
    }
    let ram_end = numa.iter().map(|node| node.ram.end).max().unwrap_or(RAM_BASE);
    let mut merged = vec![NumaNode { vcpus: 0..0, ram: RAM_BASE..RAM_BASE }];
    for node in numa {
        let last = merged.last_mut().expect("there is one from the start");
        let (vcpu, address) = (last.vcpus.end, last.ram.end);
        let (vcpus, ram) = (vcpu..vcpu + node.vcpus.len() as u16, address..address.max(node.ram.end));
        if is_small(last) || ram_end - address < least_bytes {
            (last.vcpus.end, last.ram.end) = (vcpus.end, ram.end);
        } else {
            merged.push(NumaNode { vcpus, ram });
        }
    }
    merged
}

/// Whether the parts that are not empty follow one another and make up the whole.
fn tiles<T: Copy + Ord>(parts: impl Iterator<Item = Range<T>>, whole: &Range<T>) -> bool {
    let mut parts = parts.filter(|part| !part.is_empty());
    parts.try_fold(whole.start, |end, part| (part.start == end).then_some(part.end)) == Some(whole.end)
}

fn check_cmdline(cmdline: &str, format: Format) -> Result<(), BootError> {
    if cmdline.contains('\0') {
        Err(BootError::CmdlineNul)
    } else if format == Format::LinuxImage && cmdline.len() > MAX_LINUX_CMDLINE_BYTES {
        Err(BootError::CmdlineTooLong { bytes: cmdline.len(), max_bytes: MAX_LINUX_CMDLINE_BYTES })
    } else {
        Ok(())
    }
}

fn whole_pages(bytes: u64) -> u64 {
    bytes.next_multiple_of(PAGE_BYTES as u64)
}
