//! Choosing a guest's first view: the best protection that its nodes have room for.
//!
//! A second parity goes to RAM where that is ample, and otherwise to disk. On five nodes or more a guest has one, even if
//! it must spill for that, or is refused. On fewer it has one only where there is room to spare. `spanvm run` and `spanvm plan` both go by this.

use spanvm_disk::redo::Durable;
use spanvm_membership::{Member, Shape, View, layout_of, place};
use spanvm_units::{
    MIN_MEMBERS_FOR_TWO_LOSSES, MIN_PROTECTED_MEMBERS, Medium, PAGE_BYTES, REPLICAS, Room, Tolerance,
};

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
    /// Whether the nodes keep redo logs, from which the guest resumes after all have lost power.
    pub durable: Durable,
}

/// How many parities a guest has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Parities {
    /// Two on five nodes or more, and on fewer where there is room to spare.
    #[default]
    ByNodes,
    /// One, although two might fit.
    One,
    /// Two, or the guest is refused.
    Two,
}

impl Protection {
    pub(crate) fn first_view(
        self,
        shape: Shape,
        members: &[Member],
        node_disk: Option<Size>,
        headroom: impl Fn(&View) -> Headroom,
    ) -> Result<View, Error> {
        let (Self { parities, evict_after_s, unprotected_output, durable }, disk_pages) =
            (self, node_disk.map(Size::pages));
        if durable == Durable::Always && !shape.protect {
            return Err(Error::NotDurable);
        }
        let lay_out = |(second_parity, shape): (Option<Medium>, Shape)| {
            let tolerance =
                Tolerance { second_parity, evict_after_s, unprotected_output, ..Tolerance::ONE_LOSS };
            let mut view = place(Shape { tolerance, ..shape }, members.into(), disk_pages)?;
            // The planner keeps later views to it, by an estimate. The first is checked exactly, below.
            view.shape.tolerance.most_log_pages = disk_pages;
            Ok(view)
        };
        let mut with_one = lay_out((None, shape)).map_err(Error::DoesNotFit)?;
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
        let with_two = (choices.into_iter())
            .filter_map(|(medium, shape)| lay_out((Some(medium), shape)).ok())
            .filter(|view| view.has_second_parity() && keeps_to_node_disk(view));
        let is_affordable = |view: &View| match view.shape.tolerance.logs_parity() {
            // Three nodes cannot go on without two, so a third copy is not worth their disks.
            true => {
                members.len() > MIN_PROTECTED_MEMBERS && view.shape.disk_pages == with_one.shape.disk_pages
            }
            false => layout_of(view).has_ample_room,
        };
        if let Some(view) =
            with_two.clone().find(|view| is_affordable(view) && headroom(view) == Headroom::Ample)
        {
            return Ok(view);
        } else if parities == Parities::ByNodes && members.len() < MIN_MEMBERS_FOR_TWO_LOSSES {
            with_one.shape.tolerance.awaits_second_parity = true;
            return Ok(with_one);
        }
        // RAM that is not ample is better used for copies.
        let cost = |view: &View| (view.shape.disk_pages, headroom(view), !view.shape.tolerance.logs_parity());
        with_two.filter(|view| headroom(view) != Headroom::Lacking).min_by_key(cost).ok_or(Error::NoSecondParity(
            "it does not fit: add nodes, free some disk, raise --node-memory or --node-disk, or give --one-parity",
        ))
    }
}

/// What the servers would have left beside a view. The best comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Headroom {
    /// Enough for a repair, and then a snapshot.
    Ample,
    /// The guest can start.
    Scant,
    /// A folder cannot take its logs.
    Lacking,
}

impl Headroom {
    /// For nodes with servers of their own, whose folders have so many bytes free.
    pub fn of(view: &View, replica_bytes: u64, free_bytes: impl Iterator<Item = u64>) -> Self {
        let folders = view.rooms().zip(free_bytes).filter(|((_, room), _)| room.log_pages > 0);
        folders
            .map(|((_, room), free)| Self::on_disk(&[room], free.saturating_sub(replica_bytes)))
            .fold(Self::Ample, Self::max)
    }

    /// For nodes that share this machine's RAM and one of its disks. Their guest may be larger than that RAM, and then cannot use all of its own.
    pub fn here(view: &View, replica_bytes: u64, free_bytes: u64) -> Self {
        let rooms = Vec::from_iter(view.rooms().map(|(_, room)| room));
        let ram_bytes: u64 = rooms.iter().map(|room| room.ram_pages() * PAGE_BYTES as u64).sum();
        let times_too_large = ram_bytes / spanvm_capacity::memory_bytes().unwrap_or(u64::MAX).max(1);
        let free_bytes = free_bytes.saturating_sub(replica_bytes.saturating_mul(REPLICAS as u64));
        match (view.shape.tolerance.logs_parity(), times_too_large) {
            (true, 0) => Self::on_disk(&rooms, free_bytes),
            (true, times) => Self::on_disk(&rooms, free_bytes.saturating_mul(times)).min(Self::Scant),
            (false, 0) => Self::Ample,
            (false, _) => Self::Scant,
        }
    }

    fn on_disk(rooms: &[Room], free_bytes: u64) -> Self {
        let fits =
            |pages: fn(&Room) -> u64| rooms.iter().map(pages).sum::<u64>() <= free_bytes / PAGE_BYTES as u64;
        // After a loss the old logs and the new exist together.
        if fits(|room| room.most_disk_pages() + room.log_pages + room.snapshot_pages()) {
            Self::Ample
        } else if fits(Room::most_disk_pages) {
            Self::Scant
        } else {
            Self::Lacking
        }
    }
}
