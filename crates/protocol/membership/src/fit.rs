//! Whether a layout fits.
//!
//! A guest is refused unless every node has room for its homes, its parity and a reserve, in RAM or within what it
//! may keep on its disk. A later view gives a member more only if its RAM and its folder have room for that.

use std::fmt;

use serde::{Deserialize, Serialize};
use spanvm_units::{Load, Member, NodeId, PAGE_BYTES, Room, Shape, Stripe, View};

/// Why some nodes cannot hold a guest: the arithmetic for the node that is shortest of room.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoesNotFit {
    /// The guest's RAM.
    pub ram_pages: u32,
    /// How many nodes would share it.
    pub nodes: usize,
    /// How many slabs the widest stripe has, or zero without protection.
    pub stripe_width: usize,
    /// The guest memory that the node would be home to.
    pub home_pages: u64,
    /// The parity that it would hold.
    pub parity_pages: u64,
    /// The least that it needs for copies and undo.
    pub reserve_pages: u64,
    /// What it may hold.
    pub budget_pages: u64,
    /// What it would have to keep in a file, and the most that it may. Both are zero if it may keep none.
    pub file_pages: (u64, u64),
}

/// Checks that no member of a layout would lack its reserve, or spill more than it may.
pub(crate) fn check_fit(
    shape: Shape,
    members: &[Member],
    homes: &[NodeId],
    stripes: &[Stripe],
) -> Result<(), DoesNotFit> {
    let reserve_pages = if members.len() > 1 { shape.reserve_pages() } else { 0 };
    let (member, load) = Load::tightest(shape, members, homes, stripes);
    let file_pages = if shape.disk_pages > 0 { Room::of(shape, &member, load, false).file_pages } else { 0 };
    if load.spare_on(&member) >= reserve_pages.into() || (1..=shape.disk_pages.into()).contains(&file_pages) {
        return Ok(());
    }
    Err(DoesNotFit {
        ram_pages: shape.ram_pages,
        nodes: members.len(),
        stripe_width: stripes.iter().map(|stripe| stripe.slabs.len()).max().unwrap_or(0),
        home_pages: load.home_pages,
        parity_pages: load.parity_pages,
        reserve_pages: reserve_pages.into(),
        budget_pages: member.budget_pages.into(),
        file_pages: (file_pages, shape.disk_pages.into()),
    })
}

/// Whether the holders of some more stripes have room for them, beside all that a view gives them.
pub(crate) fn has_room_for(view: &View, added: &[Stripe]) -> bool {
    let (held, more) = (view.loads(), Load::of_all(view.shape, &[], added));
    view.members.iter().all(|member| {
        let held = held.get(&member.id).copied().unwrap_or_default();
        more.get(&member.id).is_none_or(|more| {
            let (parity_pages, log_pages) =
                (held.parity_pages + more.parity_pages, held.log_pages + more.log_pages);
            Room::fits(view.shape, member, Load { parity_pages, log_pages, ..held })
        })
    })
}

impl DoesNotFit {
    /// How much more the node would need.
    pub(crate) fn lack(&self) -> Size {
        Size(match self.file_pages {
            (0, _) => {
                (self.home_pages + self.parity_pages + self.reserve_pages).saturating_sub(self.budget_pages)
            }
            (needed, allowed) => needed.saturating_sub(allowed),
        })
    }
}

impl fmt::Display for DoesNotFit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (ram, plural) = (Size(self.ram_pages.into()), if self.nodes == 1 { "" } else { "s" });
        write!(f, "a guest with {ram} of RAM does not fit on {} node{plural}: ", self.nodes)?;
        write!(f, "a node needs {} of guest memory", Size(self.home_pages))?;
        if self.stripe_width > 0 {
            write!(f, " + {} of parity (stripes of {}+1)", Size(self.parity_pages), self.stripe_width)?;
        }
        if self.reserve_pages > 0 {
            let needed = self.home_pages + self.parity_pages + self.reserve_pages;
            write!(f, " + {} for copies and undo = {}", Size(self.reserve_pages), Size(needed))?;
        }
        write!(f, ", but may hold only {}", Size(self.budget_pages))?;
        match self.file_pages {
            (0, _) => Ok(()),
            (needed, allowed) => {
                write!(
                    f,
                    ", and would keep {} on its disk, where it may keep {}",
                    Size(needed),
                    Size(allowed)
                )
            }
        }
    }
}

impl std::error::Error for DoesNotFit {}

/// A number of pages, shown in the unit that a person would choose.
pub(crate) struct Size(pub u64);

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mib = (self.0 * PAGE_BYTES as u64) as f64 / f64::from(1 << 20);
        let (amount, unit) = if mib >= 1024.0 { (mib / 1024.0, "GiB") } else { (mib, "MiB") };
        write!(f, "{} {unit}", (amount * 100.0).round() / 100.0)
    }
}
