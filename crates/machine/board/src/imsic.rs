//! The IMSIC's side of the bus: a store to a vCPU's file sends it a vector (AIA 1.0, section 3.5).
//!
//! The files themselves belong to the vCPUs, so the sender's node decodes the store and the board
//! never sees it.

use spanvm_units::VcpuId;

use crate::layout::{IMSIC, IMSIC_FILE_BYTES};

const SET_PENDING_LITTLE_ENDIAN: u64 = 0;
const SET_PENDING_BIG_ENDIAN: u64 = 4;

/// What an access to an IMSIC file does. Either way it succeeds, and a load reads zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// It sends an interrupt.
    Send {
        /// The target.
        to: VcpuId,
        /// The identity, never zero.
        vector: u8,
    },
    /// It does nothing.
    Ignore,
}

/// Decodes an access. `None` leaves it to the board, which faults whatever else is in this window.
pub fn decode(address: u64, bytes: u8, store: Option<u64>, vcpus: usize) -> Option<Action> {
    let offset = IMSIC.offset_of(address)?;
    let to = VcpuId((offset / IMSIC_FILE_BYTES) as u16);
    if to.index() >= vcpus || bytes != 4 || !offset.is_multiple_of(4) {
        return None;
    }
    let identity = match (offset % IMSIC_FILE_BYTES, store) {
        (SET_PENDING_LITTLE_ENDIAN, Some(value)) => value as u32,
        (SET_PENDING_BIG_ENDIAN, Some(value)) => (value as u32).swap_bytes(),
        _ => 0,
    };
    Some(match u8::try_from(identity) {
        Ok(vector @ 1..) => Action::Send { to, vector },
        _ => Action::Ignore,
    })
}
