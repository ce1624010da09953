//! The device tree, in the bindings that Linux documents.
//!
//! It has no NUMA distances. Linux's default is the right one: it prefers local memory, and still
//! spreads new threads over all nodes, which it stops doing when nodes are said to be far apart.

use std::ops::Range;

use spanvm_units::GuestTime;
use vm_fdt::{Error, FdtWriter};

use super::NumaNode;
use super::banks::Bank;
use crate::layout::{self, IMSIC_FILE_BYTES, VIRTIO_SLOT_BYTES, Window};
use crate::{Config, virtio};

/// In the canonical order. The single letters come first, and only an IMSIC adds `ssaia`.
const LETTERS: [&str; 6] = ["i", "m", "a", "f", "d", "c"];
const EXTENSIONS: [&str; 12] = [
    "zicboz",
    "zicntr",
    "zicsr",
    "zifencei",
    "zihintpause",
    "zawrs",
    "zba",
    "zbb",
    "zbs",
    "ztso",
    "ssaia",
    "sstc",
];
const ZERO_BLOCK_BYTES: u32 = 64;
const UART_CLOCK_HZ: u32 = 3_686_400;
const SUPERVISOR_EXTERNAL_INTERRUPT: u32 = 9;

const PLIC_PHANDLE: u32 = 1;
/// That of vCPU 0's interrupt controller. The others follow it.
const FIRST_VCPU_PHANDLE: u32 = 2;

/// What the tree describes.
pub(super) struct Machine<'a> {
    pub config: &'a Config,
    pub numa: &'a [NumaNode],
    pub banks: &'a [Bank],
    pub cmdline: &'a str,
    pub initrd: Option<Range<u64>>,
    pub imsic: bool,
}

impl Machine<'_> {
    pub fn describe(&self) -> Result<Vec<u8>, Error> {
        let mut tree = FdtWriter::new()?;
        node(&mut tree, "", |tree| {
            cells(tree, 2, 2)?;
            tree.property_string("compatible", "riscv-virtio")?;
            tree.property_string("model", "spanvm")?;
            node(tree, "chosen", |tree| self.chosen(tree))?;
            self.memory(tree)?;
            node(tree, "cpus", |tree| self.cpus(tree))?;
            node(tree, "soc", |tree| self.devices(tree))
        })?;
        tree.finish()
    }

    fn chosen(&self, tree: &mut FdtWriter) -> Result<(), Error> {
        tree.property_string("bootargs", self.cmdline)?;
        tree.property_string("stdout-path", &format!("/soc/serial@{:x}", layout::UART.base))?;
        if self.config.rng_seed.iter().any(|&byte| byte != 0) {
            tree.property("rng-seed", &self.config.rng_seed)?;
        }
        if let Some(initrd) = &self.initrd {
            tree.property_u64("linux,initrd-start", initrd.start)?;
            tree.property_u64("linux,initrd-end", initrd.end)?;
        }
        Ok(())
    }

    fn memory(&self, tree: &mut FdtWriter) -> Result<(), Error> {
        for (id, ram) in self.banks {
            node(tree, &format!("memory@{:x}", ram.start), |tree| {
                tree.property_string("device_type", "memory")?;
                tree.property_array_u64("reg", &[ram.start, ram.end - ram.start])?;
                tree.property_u32("numa-node-id", *id)
            })?;
        }
        Ok(())
    }

    fn cpus(&self, tree: &mut FdtWriter) -> Result<(), Error> {
        cells(tree, 1, 0)?;
        tree.property_u32("timebase-frequency", GuestTime::TICKS_PER_SECOND as u32)?;
        let harts =
            (0..).zip(self.numa).flat_map(|(id, numa)| numa.vcpus.clone().map(move |hart| (id, hart)));
        let mut harts = Vec::from_iter(harts);
        if self.config.spare_vcpus > 0 {
            // Linux numbers its CPUs in this order. However many of the first it uses, each NUMA node has its share.
            harts.sort_by_key(|&(id, hart)| hart - self.numa[id as usize].vcpus.start);
        }
        harts.into_iter().try_for_each(|(id, hart)| {
            node(tree, &format!("cpu@{hart:x}"), |tree| self.cpu(tree, hart.into(), id))
        })
    }

    fn cpu(&self, tree: &mut FdtWriter, hart: u32, numa_node: u32) -> Result<(), Error> {
        let extensions: Vec<_> =
            EXTENSIONS.into_iter().filter(|&name| self.imsic || name != "ssaia").collect();
        let listed = LETTERS.iter().chain(&extensions).map(|&name| name.to_owned()).collect();
        tree.property_string("device_type", "cpu")?;
        tree.property_string("compatible", "riscv")?;
        tree.property_string("status", "okay")?;
        tree.property_u32("reg", hart)?;
        tree.property_u32("numa-node-id", numa_node)?;
        tree.property_string("mmu-type", "riscv,sv48")?;
        tree.property_string("riscv,isa", &format!("rv64{}_{}", LETTERS.concat(), extensions.join("_")))?;
        tree.property_string("riscv,isa-base", "rv64i")?;
        tree.property_string_list("riscv,isa-extensions", listed)?;
        tree.property_u32("riscv,cboz-block-size", ZERO_BLOCK_BYTES)?;
        node(tree, "interrupt-controller", |tree| {
            tree.property_string("compatible", "riscv,cpu-intc")?;
            interrupt_controller(tree, 1)?;
            tree.property_phandle(FIRST_VCPU_PHANDLE + hart)
        })
    }

    fn devices(&self, tree: &mut FdtWriter) -> Result<(), Error> {
        cells(tree, 2, 2)?;
        tree.property_string("compatible", "simple-bus")?;
        tree.property_null("ranges")?;
        self.plic(tree)?;
        if self.imsic {
            self.imsic(tree)?;
        }
        device(tree, "serial", &["ns16550a"], layout::UART, |tree| {
            tree.property_u32("clock-frequency", UART_CLOCK_HZ)?;
            interrupt(tree, layout::UART_IRQ)
        })?;
        device(tree, "rtc", &["google,goldfish-rtc"], layout::RTC, |tree| interrupt(tree, layout::RTC_IRQ))?;
        (0..virtio::occupied_slots(self.config) as u32).try_for_each(|slot| {
            let base = layout::VIRTIO.base + u64::from(slot) * VIRTIO_SLOT_BYTES;
            device(tree, "virtio_mmio", &["virtio,mmio"], Window { base, bytes: VIRTIO_SLOT_BYTES }, |tree| {
                interrupt(tree, layout::VIRTIO_IRQ + slot)
            })
        })
    }

    fn plic(&self, tree: &mut FdtWriter) -> Result<(), Error> {
        device(tree, "plic", &["sifive,plic-1.0.0", "riscv,plic0"], layout::PLIC, |tree| {
            interrupt_controller(tree, 1)?;
            tree.property_u32("riscv,ndev", layout::PLIC_SOURCES)?;
            self.wire_to_every_vcpu(tree)?;
            tree.property_phandle(PLIC_PHANDLE)
        })
    }

    fn imsic(&self, tree: &mut FdtWriter) -> Result<(), Error> {
        let files = Window { bytes: self.config.vcpus as u64 * IMSIC_FILE_BYTES, ..layout::IMSIC };
        device(tree, "imsics", &["riscv,imsics"], files, |tree| {
            interrupt_controller(tree, 0)?;
            tree.property_null("msi-controller")?;
            tree.property_u32("#msi-cells", 0)?;
            tree.property_u32("riscv,num-ids", layout::IMSIC_IDENTITIES)?;
            self.wire_to_every_vcpu(tree)
        })
    }

    fn wire_to_every_vcpu(&self, tree: &mut FdtWriter) -> Result<(), Error> {
        let wires: Vec<_> = (0..self.config.vcpus as u32)
            .flat_map(|hart| [FIRST_VCPU_PHANDLE + hart, SUPERVISOR_EXTERNAL_INTERRUPT])
            .collect();
        tree.property_array_u32("interrupts-extended", &wires)
    }
}

fn node(
    tree: &mut FdtWriter,
    name: &str,
    contents: impl FnOnce(&mut FdtWriter) -> Result<(), Error>,
) -> Result<(), Error> {
    let node = tree.begin_node(name)?;
    contents(tree)?;
    tree.end_node(node)
}

fn device(
    tree: &mut FdtWriter,
    name: &str,
    compatible: &[&str],
    window: Window,
    contents: impl FnOnce(&mut FdtWriter) -> Result<(), Error>,
) -> Result<(), Error> {
    node(tree, &format!("{name}@{:x}", window.base), |tree| {
        tree.property_string_list("compatible", compatible.iter().map(|&name| name.to_owned()).collect())?;
        tree.property_array_u64("reg", &[window.base, window.bytes])?;
        contents(tree)
    })
}

fn cells(tree: &mut FdtWriter, address: u32, size: u32) -> Result<(), Error> {
    tree.property_u32("#address-cells", address)?;
    tree.property_u32("#size-cells", size)
}

fn interrupt_controller(tree: &mut FdtWriter, interrupt_cells: u32) -> Result<(), Error> {
    tree.property_null("interrupt-controller")?;
    tree.property_u32("#address-cells", 0)?;
    tree.property_u32("#interrupt-cells", interrupt_cells)
}

fn interrupt(tree: &mut FdtWriter, source: u32) -> Result<(), Error> {
    tree.property_u32("interrupt-parent", PLIC_PHANDLE)?;
    tree.property_u32("interrupts", source)
}
