//! Decoding SBI calls.

use spanvm_board::sbi::{self, Call, ERR_INVALID_PARAM, ERR_NOT_SUPPORTED, Fence};
use spanvm_board::{Request, imsic};
use spanvm_units::{GuestTime, VcpuId};

const BASE: u64 = 0x10;
const TIME: u64 = 0x5449_4d45;
const IPI: u64 = 0x73_5049;
const RFENCE: u64 = 0x5246_4e43;
const HSM: u64 = 0x48_534d;
const SRST: u64 = 0x5352_5354;
const DBCN: u64 = 0x4442_434e;
const PMU: u64 = 0x50_4d55;

const VCPUS: usize = 384;

fn call(extension: u64, function: u64, arguments: &[u64]) -> Call {
    let mut registers = [0, 0, 0, 0, 0, 0, function, extension];
    registers[..arguments.len()].copy_from_slice(arguments);
    sbi::decode(registers, VCPUS)
}

fn error(error: i64) -> Call {
    Call::Return { error, value: 0 }
}

#[test]
fn probe_finds_exactly_the_extensions_that_work() {
    for extension in [BASE, TIME, IPI, RFENCE, HSM, SRST, DBCN] {
        assert_eq!(call(BASE, 3, &[extension]), Call::Return { error: 0, value: 1 });
        assert_ne!(call(extension, 0, &[]), error(ERR_NOT_SUPPORTED));
        assert_eq!(call(extension, 99, &[]), error(ERR_NOT_SUPPORTED));
    }
    for extension in [0, 1, PMU, u64::MAX] {
        assert_eq!(call(BASE, 3, &[extension]), Call::Return { error: 0, value: 0 });
        assert_eq!(call(extension, 0, &[]), error(ERR_NOT_SUPPORTED));
    }
}

#[test]
fn hart_mask_names_the_harts_that_it_says() {
    for (mask, base, expected) in [
        (0b101, 0, vec![0, 2]),
        (1 << 63 | 1, 320, vec![320, 383]),
        (0, 9999, vec![]),
        (0, u64::MAX, Vec::from_iter(0..384)),
    ] {
        let Call::SendIpi(harts) = call(IPI, 0, &[mask, base]) else { panic!("not an IPI") };
        assert_eq!(Vec::from_iter(harts.iter().map(|hart| hart.0)), expected);
    }
}

#[test]
fn hart_that_does_not_exist_is_an_invalid_parameter() {
    for (mask, base) in [(1, 384), (1 << 63, 321), (4, u64::MAX - 1), (1, 1 << 16)] {
        assert_eq!(call(IPI, 0, &[mask, base]), error(ERR_INVALID_PARAM));
        assert_eq!(call(RFENCE, 0, &[mask, base]), error(ERR_INVALID_PARAM));
    }
    assert_eq!(call(HSM, 0, &[1 << 16]), error(ERR_INVALID_PARAM));
    assert_eq!(call(HSM, 2, &[384]), error(ERR_INVALID_PARAM));
}

#[test]
fn fence_covers_at_least_what_was_asked() {
    let last_page = u64::MAX - 4095;
    for (start, size, range) in
        [(4096, 8192, Some(4096..12288)), (0, 0, None), (0, u64::MAX, None), (last_page, 4096, None)]
    {
        let Call::RemoteFence { fence, .. } = call(RFENCE, 2, &[1, 0, start, size, 7]) else {
            panic!("no fence")
        };
        assert_eq!(fence, Fence::Translations { range, asid: Some(7) });
    }
}

#[test]
fn arguments_land_where_they_belong() {
    assert_eq!(call(TIME, 0, &[5]), Call::SetTimer(GuestTime(5)));
    assert_eq!(call(HSM, 0, &[3, 8, 9]), Call::HartStart { hart: VcpuId(3), pc: 8, opaque: 9 });
    assert_eq!(call(DBCN, 0, &[3, 8]), Call::Board(Request::ConsoleWrite { address: 8, len: 3 }));
    assert_eq!(call(DBCN, 1, &[3, 8, 1]), error(ERR_INVALID_PARAM));
}

#[test]
fn only_a_shutdown_with_no_reason_is_a_success() {
    for (kind, reason, status) in [(0, 0, 0), (0, 1, 1), (1, 0, 1), (2, 0, 1)] {
        let Call::Board(Request::Halt(halt)) = call(SRST, 0, &[kind, reason]) else { panic!("no halt") };
        assert_eq!(halt.exit_status(), status);
    }
    assert_eq!(call(SRST, 0, &[3, 0]), error(ERR_INVALID_PARAM));
}

#[test]
fn imsic_sends_only_real_vectors_to_real_vcpus() {
    let file = |hart: u64| 0x2800_0000 + hart * 0x1000;
    let sent = Some(imsic::Action::Send { to: VcpuId(383), vector: 255 });
    assert_eq!(imsic::decode(file(383), 4, Some(255), VCPUS), sent);
    assert_eq!(imsic::decode(file(383) + 4, 4, Some(255 << 24), VCPUS), sent);
    for (offset, store) in [(0, Some(0)), (0, Some(257)), (0, None), (8, Some(1))] {
        assert_eq!(imsic::decode(file(0) + offset, 4, store, VCPUS), Some(imsic::Action::Ignore));
    }
    for (address, bytes) in [(file(384), 4), (file(0), 8), (file(0) + 2, 4), (file(0) - 4, 4)] {
        assert_eq!(imsic::decode(address, bytes, Some(1), VCPUS), None);
    }
}
