//! Any file is refused in one line, or is laid out inside RAM with no overlap.

#![no_main]

use spanvm_board::{Config, boot};
use spanvm_units::RAM_BASE;

/// The starts of the formats, which a fuzzer is slow to find by itself.
const PREFIXES: [&[u8]; 4] =
    [b"", b"\x7fELF\x02\x01\x01\0\0\0\0\0\0\0\0\0\x02\0\xf3\0", b"\x1f\x8b\x08", b"MZ\0\0zimg"];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [choice, rest @ ..] = input else { return };
    let kernel = [PREFIXES[usize::from(choice % 4)], rest].concat();
    let config = Config { vcpus: 2, ram_bytes: 4096 << (choice / 8), ..Config::default() };
    match boot::prepare(&kernel, Some(b"initrd"), "quiet", &config, &[]) {
        Err(error) => assert!(!error.to_string().contains('\n')),
        Ok(boot) => {
            let ram = RAM_BASE..RAM_BASE + config.ram_bytes;
            let edges =
                boot.segments.iter().flat_map(|part| [part.address, part.address + part.bytes.len() as u64]);
            assert!([ram.start].into_iter().chain(edges).chain([ram.end]).is_sorted());
            assert!(ram.contains(&boot.entry));
        }
    }
});
