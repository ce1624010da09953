//! A request for more RAM, on the node that runs the devices. The board knows the guest's limits, and the log has its room.

use spanvm_capacity::Bytes;
use spanvm_units::PAGE_BYTES;

use crate::guest::Guest;

/// Takes a step towards a guest with `total_bytes`. Once it has been offered them, returns how much that is beyond what it booted with.
pub(crate) fn request(guest: &Guest, total_bytes: u64) -> Result<Option<u64>, String> {
    let Some(view) = guest.view() else { return Ok(None) };
    let room_bytes = u64::from(view.shape.ram_pages) * PAGE_BYTES as u64;
    let (sizes, added_bytes) = match guest.with_board(view.id, |board, _| board.offered_ram()) {
        None => return Ok(None),
        Some(None) if total_bytes == room_bytes => return Ok(Some(0)),
        Some(None) => {
            return Err(format!("it has {}, and was run with no larger --max-memory", Bytes(room_bytes)));
        }
        Some(Some(offered)) => offered,
    };
    if total_bytes > sizes.most_bytes {
        return Err(format!("its --max-memory is {}", Bytes(sizes.most_bytes)));
    } else if total_bytes < sizes.boot_bytes || sizes.added_for(total_bytes) < added_bytes {
        return Err(format!("it has {}, and cannot shrink", Bytes(sizes.boot_bytes + added_bytes)));
    }
    match sizes.extent_for(total_bytes) {
        extent if extent <= room_bytes => Ok(guest
            .with_board(view.id, |board, _| board.offer_ram(extent))
            .map(|()| sizes.added_for(total_bytes))),
        extent => {
            guest.grow((extent / PAGE_BYTES as u64) as u32).map(|()| None).map_err(|why| why.to_string())
        }
    }
}
