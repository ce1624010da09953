//! Loading kernels, and the device tree that they are given.

use std::io::Write;
use std::process::{Command, Stdio};

use flate2::Compression;
use flate2::write::GzEncoder;
use spanvm_board::Config;
use spanvm_board::boot::{Boot, BootError, NumaNode, Segment, prepare};
use spanvm_units::{MAX_VCPUS, RAM_BASE};

use crate::rig::{RAM_BYTES, config, noise};

const KERNEL: u64 = 0x8020_0000;
const HIGH: u64 = 0xffff_ffff_8000_0000;

fn file(len: usize, fields: &[(usize, &[u8])]) -> Vec<u8> {
    let mut file = vec![0; len];
    fields.iter().for_each(|&(at, bytes)| file[at..at + bytes.len()].copy_from_slice(bytes));
    file
}

/// An `Image` with a PE header whose one section ends where the file does.
fn image(memory_bytes: u64) -> Vec<u8> {
    let section = [0x200u32.to_le_bytes(); 2].concat();
    let header = [(0, &b"MZ"[..]), (16, &memory_bytes.to_le_bytes()), (56, b"RSC\x05\x40")];
    file(0x400, &[&header[..], &[(64, b"PE\0\0\x64\x50\x01"), (104, &section)]].concat())
}

/// An executable that is linked high, with four bytes in a segment of 1 MiB.
fn elf(physical: u64) -> Vec<u8> {
    let load = [1, 120, HIGH, physical, 4, 1 << 20].map(u64::to_le_bytes).concat();
    let header =
        [(0, &b"\x7fELF\x02\x01\x01"[..]), (16, b"\x02\0\xf3\0\x01"), (32, b"\x40"), (54, b"\x38\0\x01")];
    file(124, &[&header[..], &[(24, &(HIGH + 2).to_le_bytes()), (64, &load), (120, b"code")]].concat())
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn boot(kernel: &[u8]) -> Result<Boot, BootError> {
    prepare(kernel, None, "", &config(1), &[])
}

/// The tree as `dtc` reads it, which must have nothing to warn of.
fn source(boot: &Boot) -> String {
    let tree = boot.segments.iter().find(|segment| segment.address == boot.device_tree).unwrap();
    let mut dtc = Command::new("dtc");
    dtc.args(["-I", "dtb", "-O", "dts", "-Wno-interrupts_extended_property"]);
    let mut dtc = dtc.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    dtc.stdin.take().unwrap().write_all(&tree.bytes).unwrap();
    let output = dtc.wait_with_output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn image_boots_the_same_however_it_is_packed() {
    let plain = boot(&image(1 << 20)).unwrap();
    assert_eq!(
        (plain.entry, &plain.segments[0]),
        (KERNEL, &Segment { address: KERNEL, bytes: image(1 << 20) })
    );
    let gzipped = gzip(&image(1 << 20));
    let wrapper = file(64, &[(0, b"MZ\0\0zimg\x40"), (12, &(gzipped.len() as u32).to_le_bytes())]);
    assert_eq!(boot(&[wrapper, gzipped.clone()].concat()).unwrap(), plain);
    assert_eq!(boot(&gzipped).unwrap(), plain);
}

#[test]
fn elf_is_loaded_and_entered_by_physical_address() {
    let boot = boot(&elf(KERNEL)).unwrap();
    assert_eq!(
        (boot.entry, &boot.segments[0]),
        (KERNEL + 2, &Segment { address: KERNEL, bytes: b"code".into() })
    );
}

#[test]
fn initrd_and_tree_fit_beside_the_kernel_or_the_boot_is_refused() {
    let kernel_end = KERNEL + (20 << 20);
    let with_initrd = |len| prepare(&image(20 << 20), Some(&noise(0, len)), "", &config(1), &[]);
    let boot = with_initrd((10 << 20) - 4097).unwrap();
    let [_, tree, initrd] = &boot.segments[..] else { panic!("not three segments") };
    let initrd_end = initrd.address + initrd.bytes.len() as u64;
    assert!([kernel_end, tree.address, tree.address + tree.bytes.len() as u64, initrd.address].is_sorted());
    assert!(initrd_end <= RAM_BASE + RAM_BYTES);
    assert!(source(&boot).contains(&format!("linux,initrd-end = <0x00 {initrd_end:#x}>")));
    assert!(matches!(with_initrd(10 << 20), Err(BootError::TooLittleRam { .. })));
}

#[test]
fn kernel_that_is_cut_short_anywhere_is_refused() {
    for kernel in [elf(KERNEL), image(1 << 20), gzip(&image(1 << 20))] {
        (0..kernel.len()).for_each(|len| assert!(boot(&kernel[..len]).is_err(), "{len} bytes booted"));
    }
}

#[test]
fn each_refusal_is_one_line_that_says_what_to_do() {
    let mut x86 = elf(KERNEL);
    x86[18] = 62;
    let with = |config| prepare(&image(0), None, "", &config, &[]);
    for (result, advice) in [
        (boot(b"#!/bin/sh"), "give --kernel"),
        (boot(b"\x28\xb5\x2f\xfd"), "zstd; unpack it"),
        (boot(&x86), "built for 64-bit little-endian RISC-V"),
        (boot(&elf(0)), "link it at 0x80200000"),
        (boot(&image(u64::MAX)), "fetch it again"),
        (boot(&image(64 << 20)), "takes 67 MiB but the guest has 32 MiB; raise --memory"),
        (with(config(0)), "--cpus"),
        (with(config(MAX_VCPUS + 1)), "--cpus"),
        (with(Config { ram_bytes: 0, ..config(1) }), "--memory"),
        (with(Config { ram_bytes: RAM_BYTES + 1, ..config(1) }), "--memory"),
        (with(Config { ram_bytes: u64::MAX << 12, ..config(1) }), "--memory"),
        (with(Config { disks: vec![config(1).disks[0].clone(); 5], ..config(1) }), "at most 4"),
        (prepare(&image(0), None, &"x".repeat(1024), &config(1), &[]), "shorten --append"),
        (prepare(&image(0), None, "a\0b", &config(1), &[]), "out of --append"),
    ] {
        let message = result.unwrap_err().to_string();
        assert!(message.contains(advice) && !message.contains('\n'), "{message}");
    }
}

#[test]
fn tree_describes_the_machine_and_shows_the_imsic_only_to_an_elf_kernel() {
    let (middle, config) =
        (RAM_BASE + RAM_BYTES, |vcpus| Config { ram_bytes: 2 * RAM_BYTES, ..config(vcpus) });
    let numa = [
        NumaNode { vcpus: 0..1, ram: RAM_BASE..middle },
        NumaNode { vcpus: 1..3, ram: middle..middle + RAM_BYTES },
    ];
    let [linux, toy] = [image(0), elf(KERNEL)]
        .map(|kernel| source(&prepare(&kernel, None, "a=b", &config(3), &numa).unwrap()));
    for (text, count) in [
        ("bootargs = \"a=b\"", 1),
        ("rng-seed", 1),
        ("numa-node-id = <0x00>", 2),
        ("numa-node-id = <0x01>", 3),
        ("reg = <0x00 0x82000000 0x00 0x2000000>", 1),
        ("\"rv64imafdc_zicboz_zicntr_zicsr_zifencei_zihintpause_zawrs_zba_zbb_zbs_ztso_sstc\"", 3),
        ("\"virtio,mmio\"", 4),
        ("imsic", 0),
        ("ssaia", 0),
    ] {
        assert_eq!(linux.matches(text).count(), count, "{text}");
    }
    assert!(toy.contains("riscv,imsics") && toy.contains("_ssaia_"));
    assert_eq!(prepare(&image(0), None, "", &config(4), &numa), Err(BootError::Numa));
}

#[test]
fn linux_is_shown_no_numa_nodes_that_are_too_small_for_it() {
    const BYTES: u64 = 16 << 20;
    let node = |n: u16| {
        let start = RAM_BASE + u64::from(n) * BYTES;
        NumaNode { vcpus: n.min(3)..(n + 1).min(3), ram: start..start + BYTES }
    };
    let (numa, config) = (Vec::from_iter((0..7).map(node)), Config { ram_bytes: 7 * BYTES, ..config(3) });
    let [linux, toy] =
        [image(0), elf(KERNEL)].map(|kernel| source(&prepare(&kernel, None, "", &config, &numa).unwrap()));
    assert_eq!([&linux, &toy].map(|tree| tree.matches("memory@").count()), [3, 7]);
    assert!(linux.contains("reg = <0x00 0x84000000 0x00 0x3000000>"), "{linux}");
    assert_eq!([0, 1, 2].map(|id| linux.matches(&format!("numa-node-id = <0x0{id}>")).count()), [3, 2, 1]);
}

#[test]
fn tree_of_the_largest_guest_fits_the_two_mib_that_linux_maps() {
    let config = Config { ram_bytes: 1536 << 30, ..config(MAX_VCPUS) };
    let boot = prepare(&image(0), None, "", &config, &[]).unwrap();
    assert!(boot.segments[1].bytes.len() <= 2 << 20, "{} bytes", boot.segments[1].bytes.len());
}

#[test]
fn each_large_node_but_the_first_is_shown_to_linux_with_a_gap() {
    const BYTES: u64 = 8 << 30;
    let node = |n: u16| {
        let start = RAM_BASE + u64::from(n) * BYTES;
        NumaNode { vcpus: n..n + 1, ram: start..start + BYTES }
    };
    let (numa, config) = (Vec::from_iter((0..2).map(node)), Config { ram_bytes: 2 * BYTES, ..config(2) });
    let [linux, toy] =
        [image(0), elf(KERNEL)].map(|kernel| source(&prepare(&kernel, None, "", &config, &numa).unwrap()));
    let banks = linux.split("memory@").skip(1).map(|bank| {
        let value = |name: &str| bank.split_once(name).unwrap().1.split_once('>').unwrap().0;
        (value("reg = <"), value("numa-node-id = <"))
    });
    let expected = [
        ("0x00 0x80000000 0x01 0xffc00000", "0x00"),
        ("0x02 0x7fc00000 0x00 0x200000", "0x01"),
        ("0x02 0x7fe00000 0x00 0x200000", "0x00"),
        ("0x02 0x80000000 0x02 0x00", "0x01"),
    ];
    assert_eq!(Vec::from_iter(banks), expected);
    assert_eq!(toy.matches("memory@").count(), 2);
}
