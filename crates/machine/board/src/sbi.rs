//! The Supervisor Binary Interface, version 2.0: from a vCPU's registers to what it asks for.
//!
//! Decoding is pure, and refuses every argument that it can judge alone. So each vCPU that a [`Call`]
//! names exists, and each range is in order.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use spanvm_units::{GuestTime, VcpuId};

use crate::{AccessFault, Halt, Request};

/// The call succeeded.
pub const SUCCESS: i64 = 0;
/// There is no such call.
pub const ERR_NOT_SUPPORTED: i64 = -2;
/// An argument makes no sense.
pub const ERR_INVALID_PARAM: i64 = -3;
/// An address cannot be used.
pub const ERR_INVALID_ADDRESS: i64 = -5;
/// The hart to start has started already.
pub const ERR_ALREADY_AVAILABLE: i64 = -6;

/// The answer to [`Call::HartStatus`] for a hart that runs.
pub const HART_STARTED: u64 = 0;
/// The answer to [`Call::HartStatus`] for a hart that waits to be started.
pub const HART_STOPPED: u64 = 1;

const BASE: u64 = 0x10;
const TIME: u64 = extension(b"TIME");
const IPI: u64 = extension(b"\0sPI");
const RFENCE: u64 = extension(b"RFNC");
const HSM: u64 = extension(b"\0HSM");
const SRST: u64 = extension(b"SRST");
const DBCN: u64 = extension(b"DBCN");
const EXTENSIONS: [u64; 7] = [BASE, TIME, IPI, RFENCE, HSM, SRST, DBCN];

const SPEC_VERSION: u64 = 2 << 24;
/// Far from the registered ids, which count up from zero.
const IMPLEMENTATION_ID: u64 = extension(b"span");
const IMPLEMENTATION_VERSION: u64 = 1;

const fn extension(name: &[u8; 4]) -> u64 {
    u32::from_be_bytes(*name) as u64
}

/// What an `ecall` asks for. Unless it says otherwise, it returns [`SUCCESS`] and 0 once done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    /// Nothing but this answer.
    Return {
        /// For `a0`.
        error: i64,
        /// For `a1`.
        value: u64,
    },
    /// Set the caller's timer.
    SetTimer(GuestTime),
    /// Send each of these harts a software interrupt.
    SendIpi(HartSet),
    /// Fence these harts, and return when all have done so.
    RemoteFence {
        /// The targets, which may include the caller.
        harts: HartSet,
        /// What they must forget.
        fence: Fence,
    },
    /// Start a stopped hart, or else return [`ERR_ALREADY_AVAILABLE`].
    HartStart {
        /// The hart to start.
        hart: VcpuId,
        /// Its first instruction's physical address.
        pc: u64,
        /// Its `a1`.
        opaque: u64,
    },
    /// Stop the caller. This does not return.
    HartStop,
    /// Return [`HART_STARTED`] or [`HART_STOPPED`].
    HartStatus(VcpuId),
    /// Return, and wait for an interrupt as after `wfi`.
    HartSuspend,
    /// Ask the board, and return the [`outcome`] of its reply.
    Board(Request),
}

/// What a remote fence makes its targets forget.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fence {
    /// Instructions fetched ahead, as `fence.i` does.
    Instructions,
    /// Translations, as `sfence.vma` does.
    Translations {
        /// The virtual addresses, or all. The guest chose them, so the range may be vast.
        range: Option<Range<u64>>,
        /// The address space, or all.
        asid: Option<u16>,
    },
}

/// The harts that a call names, all of which exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HartSet {
    /// Every hart.
    All {
        /// How many there are.
        vcpus: u16,
    },
    /// Hart `base + n` for each set bit `n`.
    Mask {
        /// The hart of bit 0.
        base: u16,
        /// The bits.
        mask: u64,
    },
}

impl HartSet {
    fn decode(mask: u64, base: u64, vcpus: usize) -> Result<Self, i64> {
        if base == u64::MAX {
            return Ok(Self::All { vcpus: vcpus as u16 });
        }
        let Some(highest_bit) = mask.checked_ilog2() else {
            return Ok(Self::Mask { base: 0, mask: 0 });
        };
        hart(base.saturating_add(highest_bit.into()), vcpus)?;
        Ok(Self::Mask { base: base as u16, mask })
    }

    /// Whether the set names this hart.
    pub fn contains(self, hart: VcpuId) -> bool {
        match self {
            Self::All { vcpus } => hart.0 < vcpus,
            Self::Mask { base, mask } => {
                hart.0.checked_sub(base).is_some_and(|bit| bit < 64 && mask >> bit & 1 == 1)
            }
        }
    }

    /// The harts, in rising order.
    pub fn iter(self) -> impl Iterator<Item = VcpuId> {
        let span = match self {
            Self::All { vcpus } => 0..vcpus,
            Self::Mask { base, mask } => base..base.saturating_add(64 - mask.leading_zeros() as u16),
        };
        span.map(VcpuId).filter(move |&hart| self.contains(hart))
    }
}

/// Decodes the call in registers `a0` to `a7`.
pub fn decode(registers: [u64; 8], vcpus: usize) -> Call {
    let [a0, a1, a2, a3, a4, _, function, extension] = registers;
    let call = match (extension, function) {
        (BASE, _) => base(function, a0).map(|value| Call::Return { error: SUCCESS, value }),
        (TIME, 0) => Ok(Call::SetTimer(GuestTime(a0))),
        (IPI, 0) => HartSet::decode(a0, a1, vcpus).map(Call::SendIpi),
        (RFENCE, _) => fence(function, a2, a3, a4)
            .and_then(|fence| Ok(Call::RemoteFence { harts: HartSet::decode(a0, a1, vcpus)?, fence })),
        (HSM, 0) => hart(a0, vcpus).and_then(|hart| start(hart, a1, a2)),
        (HSM, 1) => Ok(Call::HartStop),
        (HSM, 2) => hart(a0, vcpus).map(Call::HartStatus),
        (HSM, 3) => suspend(a0 as u32),
        (SRST, 0) => reset(a0 as u32, a1 as u32).map(|halt| Call::Board(Request::Halt(halt))),
        (DBCN, _) => console(function, a0, a1, a2).map(Call::Board),
        _ => Err(ERR_NOT_SUPPORTED),
    };
    call.unwrap_or_else(|error| Call::Return { error, value: 0 })
}

/// The error and value with which a [`Call::Board`] returns, given the board's reply.
pub fn outcome(reply: Result<u64, AccessFault>) -> (i64, u64) {
    reply.map_or((ERR_INVALID_PARAM, 0), |value| (SUCCESS, value))
}

fn base(function: u64, probed: u64) -> Result<u64, i64> {
    match function {
        0 => Ok(SPEC_VERSION),
        1 => Ok(IMPLEMENTATION_ID),
        2 => Ok(IMPLEMENTATION_VERSION),
        3 => Ok(EXTENSIONS.contains(&probed).into()),
        // mvendorid, marchid and mimpid, for which zero is always legal.
        4..=6 => Ok(0),
        _ => Err(ERR_NOT_SUPPORTED),
    }
}

fn hart(id: u64, vcpus: usize) -> Result<VcpuId, i64> {
    if id < vcpus as u64 { Ok(VcpuId(id as u16)) } else { Err(ERR_INVALID_PARAM) }
}

fn fence(function: u64, start: u64, size: u64, asid: u64) -> Result<Fence, i64> {
    // Chapter 8 has two ways to say "everything". A range that wraps gets everything too.
    let everything = (start == 0 && size == 0) || size == u64::MAX;
    let range = start.checked_add(size).filter(|_| !everything).map(|end| start..end);
    match function {
        0 => Ok(Fence::Instructions),
        1 => Ok(Fence::Translations { range, asid: None }),
        // Like `sfence.vma`, this ignores the bits beyond the widest ASID.
        2 => Ok(Fence::Translations { range, asid: Some(asid as u16) }),
        _ => Err(ERR_NOT_SUPPORTED),
    }
}

fn start(hart: VcpuId, pc: u64, opaque: u64) -> Result<Call, i64> {
    if pc.is_multiple_of(2) { Ok(Call::HartStart { hart, pc, opaque }) } else { Err(ERR_INVALID_ADDRESS) }
}

fn suspend(kind: u32) -> Result<Call, i64> {
    const RETENTIVE: u32 = 0;
    const NON_RETENTIVE: u32 = 0x8000_0000;
    match kind {
        RETENTIVE => Ok(Call::HartSuspend),
        NON_RETENTIVE => Err(ERR_NOT_SUPPORTED),
        _ => Err(ERR_INVALID_PARAM),
    }
}

fn reset(kind: u32, reason: u32) -> Result<Halt, i64> {
    const RESERVED_REASONS: Range<u32> = 2..0xe000_0000;
    match kind {
        _ if RESERVED_REASONS.contains(&reason) => Err(ERR_INVALID_PARAM),
        0 => Ok(Halt::Shutdown { reason }),
        1 | 2 => Ok(Halt::Reboot),
        _ => Err(ERR_INVALID_PARAM),
    }
}

fn console(function: u64, a0: u64, address: u64, address_high: u64) -> Result<Request, i64> {
    match function {
        0 | 1 if address_high != 0 => Err(ERR_INVALID_PARAM),
        0 => Ok(Request::ConsoleWrite { address, len: a0 }),
        1 => Ok(Request::ConsoleRead { address, len: a0 }),
        2 => Ok(Request::ConsoleWriteByte(a0 as u8)),
        _ => Err(ERR_NOT_SUPPORTED),
    }
}
