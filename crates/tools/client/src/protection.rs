//! Choosing a guest's first view: the best protection that its nodes have room for.
//!
//! A second parity goes to RAM where that is ample, and otherwise to disk. Unless the user insists on it, it never makes a guest
//! spill, and never takes room that a folder needs for anything else. `spanvm run` and `spanvm plan` both go by this.

use spanvm_membership::{Member, Shape, View, layout_of, place};
use spanvm_units::{MIN_PROTECTED_MEMBERS, Medium, PAGE_BYTES, REPLICAS, Room, Tolerance};

use crate::{Error, Size};

/// What the user asks of a guest's protection.
#[derive(Clone, Copy, Debug, Default)]
pub struct Protection {
    /// How many parities it has.
    pub parities: Parities,
    /// For how many seconds two members may be silent together before they count as gone.
    pub evict_after_s: Option<u32>,
    /// Whether output may leave although one more loss would take the state behind it.
    pub unprotected_output: bool,
}

/// How many parities a guest has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Parities {
    /// Two where there is room, and one where not.
    #[default]
    AsManyAsFit,
    /// One, although two might fit.
    One,
    /// Two, or the guest is refused.
    Two,
}

impl Protection {
    /// `has_slack` says whether the servers could hold a view with room to spare.
    pub(crate) fn first_view(
        self,
        shape: Shape,
        members: &[Member],
        node_disk: Option<Size>,
        has_slack: impl Fn(&View) -> bool,
    ) -> Result<View, Error> {
        let (Self { parities, evict_after_s, unprotected_output }, disk_pages) =
            (self, node_disk.map(Size::pages));
        let lay_out = |(second_parity, shape): (Option<Medium>, Shape)| {
            let tolerance = Tolerance { second_parity, evict_after_s, unprotected_output };
            place(Shape { tolerance, ..shape }, members.into(), disk_pages)
        };
        let with_one = lay_out((None, shape)).map_err(Error::DoesNotFit)?;
        match parities {
            Parities::Two if !shape.protect => return Err(Error::NoSecondParity("that takes three nodes")),
            _ if parities == Parities::One || !shape.protect => return Ok(with_one),
            _ => {}
        }

        // Smaller slabs are shared out more evenly, which can decide where RAM is all but full.
        let choices =
            [(Medium::Ram, shape), (Medium::Disk, shape), (Medium::Disk, shape.with_smaller_slabs())];
        let keeps_to_node_disk = |view: &View| {
            view.rooms().all(|(_, room)| {
                disk_pages.is_none_or(|most| room.file_pages + room.log_pages <= most.into())
            })
        };
        let mut with_two = (choices.into_iter())
            .filter_map(|(medium, shape)| lay_out((Some(medium), shape)).ok())
            .filter(|view| view.has_second_parity() && keeps_to_node_disk(view));
        let is_affordable = |view: &View| match view.shape.tolerance.logs_parity() {
            // Three nodes cannot go on without two, so a third copy is not worth their disks.
            true => {
                members.len() > MIN_PROTECTED_MEMBERS && view.shape.disk_pages == with_one.shape.disk_pages
            }
            false => layout_of(view).has_ample_room,
        };
        match with_two.clone().find(|view| is_affordable(view) && has_slack(view)) {
            Some(view) => Ok(view),
            None if parities == Parities::AsManyAsFit => Ok(with_one),
            None => with_two.next().ok_or(Error::NoSecondParity(
                "it does not fit: add nodes, or raise --node-memory or --node-disk",
            )),
        }
    }
}

/// Whether a node with a server of its own can afford its logs, if its folder has so many bytes free.
pub(crate) fn has_slack(room: Room, replica_bytes: u64, free_bytes: u64) -> bool {
    room.log_pages == 0 || replica_bytes.saturating_add(most_disk_bytes(room)) <= free_bytes
}

/// The same for nodes that share this machine's RAM and one of its disks. Their guest may be larger than that RAM, and then cannot use all of its own.
pub(crate) fn has_slack_here(view: &View, replica_bytes: u64, free_bytes: u64) -> bool {
    let ram_bytes: u64 = view.rooms().map(|(_, room)| room.ram_pages() * PAGE_BYTES as u64).sum();
    let times_too_large = ram_bytes / spanvm_capacity::memory_bytes().unwrap_or(u64::MAX).max(1);
    let disk_bytes =
        view.rooms().map(|(_, room)| most_disk_bytes(room)).sum::<u64>() / times_too_large.max(1);
    match view.shape.tolerance.logs_parity() {
        true => replica_bytes.saturating_mul(REPLICAS as u64).saturating_add(disk_bytes) <= free_bytes,
        false => times_too_large == 0,
    }
}

/// After a loss the old logs and the new exist together, and the guest may then be suspended.
fn most_disk_bytes(room: Room) -> u64 {
    (room.most_disk_pages() + room.log_pages + room.snapshot_pages()) * PAGE_BYTES as u64
}
