//! What a guest's nodes would hold, before and after a loss.
//!
//! A forecast has no arithmetic of its own. It makes the views that the cluster would make, and reads them.

use std::collections::BTreeMap;

use spanvm_units::NodeId;

use crate::placement::MIN_PROTECTED_MEMBERS;
use crate::planner::Planner;
use crate::room::Room;
use crate::view::View;

/// Nodes differ by a slab or two at most, and the first are the fullest.
const MOST_VICTIMS_TRIED: usize = 16;

/// One view, by its fullest member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    /// How many members it has.
    pub nodes: usize,
    /// The most vCPUs that one of them runs.
    pub vcpus: usize,
    /// How many slabs the widest stripe has, or zero.
    pub stripe_width: usize,
    /// Whether it survives a loss, once its parity is whole.
    pub protected: bool,
    /// The fullest member's memory.
    pub room: Room,
}

/// What follows the worst single loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Aftermath {
    /// The view that the survivors run in.
    pub layout: Layout,
    /// The most that one of them sends or receives until the lost slabs are rebuilt and all parity is made anew.
    pub traffic_pages: u64,
    /// The largest file on any node until a new node has taken the lost one's place. Slabs move then, and the old
    /// parity and the new exist together.
    pub most_file_pages: u64,
}

impl View {
    /// This view, by its fullest member.
    pub fn layout(&self) -> Layout {
        let fullness = |room: &Room| (room.file_pages, room.ram_pages());
        let vcpus = self.members.iter().map(|member| self.vcpus_on(member.id).count());
        Layout {
            nodes: self.members.len(),
            vcpus: vcpus.max().unwrap_or(0),
            stripe_width: self.stripes.iter().map(|stripe| stripe.slabs.len()).max().unwrap_or(0),
            protected: self.shape.protect && self.members.len() >= MIN_PROTECTED_MEMBERS,
            room: self.rooms().map(|(_, room)| room).max_by_key(fullness).expect("a view has a member"),
        }
    }

    /// What would follow a loss in this first view, unless that would end the guest.
    pub fn aftermath(&self) -> Option<Aftermath> {
        let victims = self.members.iter().take(MOST_VICTIMS_TRIED).filter(|_| self.shape.protect);
        victims.map(|member| self.aftermath_of(member.id)).reduce(|a, b| Aftermath {
            layout: std::cmp::max_by_key(a.layout, b.layout, |it| (it.room.file_pages, it.room.ram_pages())),
            traffic_pages: a.traffic_pages.max(b.traffic_pages),
            most_file_pages: a.most_file_pages.max(b.most_file_pages),
        })
    }

    fn aftermath_of(&self, lost: NodeId) -> Aftermath {
        let (mut planner, mut rest) = (Planner::new(self), self.successor(true));
        let mut replacements: Vec<_> = rest.members.extract_if(.., |member| member.id == lost).collect();
        let mut view = planner.fail_over(rest, lost);
        let (layout, traffic_pages) = (view.layout(), view.busiest_link_pages());
        let mut most_file_pages = layout.room.most_file_pages();
        while let Some(next) = planner.plan(view.successor(true), &std::mem::take(&mut replacements)) {
            most_file_pages = most_file_pages.max(next.layout().room.most_file_pages());
            view = next;
        }
        Aftermath { layout, traffic_pages, most_file_pages }
    }

    /// The most that a member sends or receives to make this view whole.
    fn busiest_link_pages(&self) -> u64 {
        let rebuilt = self.inheritances.iter().map(|inheritance| (&inheritance.from, Some(inheritance.slab)));
        let seeded = self.stripes.iter().filter(|stripe| !stripe.seeded).map(|stripe| (stripe, None));
        let (mut sent, mut received) = (BTreeMap::<NodeId, u64>::new(), BTreeMap::<NodeId, u64>::new());
        for (stripe, lost) in rebuilt.chain(seeded) {
            for &slab in stripe.slabs.iter().filter(|&&slab| Some(slab) != lost) {
                let pages = u64::from(self.shape.pages_in(slab));
                *sent.entry(self.homes[slab.index()]).or_default() += pages;
                *received.entry(stripe.holder).or_default() += pages;
            }
        }
        sent.into_values().chain(received.into_values()).max().unwrap_or(0)
    }
}
