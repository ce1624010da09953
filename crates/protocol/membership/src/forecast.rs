//! What a guest's nodes would hold, before and after a loss.
//!
//! A forecast has no arithmetic of its own. It makes the views that the cluster would make, and reads them.

use std::collections::BTreeMap;

use spanvm_units::{MIN_PROTECTED_MEMBERS, Member, NodeId, Room, View};

use crate::planner::Planner;
use crate::stripes::leaves_ample_room;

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
    /// How many parities all of its stripes have.
    pub parities: usize,
    /// How many members it can lose at once, when its parity is whole.
    pub survives: usize,
    /// Whether every member keeps half of its budget for copies and undo.
    pub has_ample_room: bool,
    /// The most that one member's logs of parity take of its disk.
    pub log_pages: u64,
    /// The same for its logs and its file together.
    pub disk_pages: u64,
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
    /// The most that any node keeps on disk until a new node has taken the lost one's place. Slabs move then, and the old
    /// parity and the new exist together.
    pub most_file_pages: u64,
    /// The most that a node's files and its share of a snapshot take together, while one node after another is lost and replaced.
    pub suspended_pages: u64,
}

/// A view, by its fullest member.
pub fn layout_of(view: &View) -> Layout {
    let fullness = |room: &Room| (room.file_pages, room.ram_pages());
    let vcpus = view.members.iter().map(|member| view.vcpus_on(member.id).count());
    let parities = view.stripes.iter().map(|stripe| stripe.holders().count()).min().unwrap_or(0);
    let loads = view.loads();
    Layout {
        has_ample_room: (view.members.iter()).all(|member| {
            loads.get(&member.id).is_none_or(|&load| leaves_ample_room(view.shape, member, load))
        }),
        log_pages: loads.values().map(|load| load.log_pages).max().unwrap_or(0),
        disk_pages: view.rooms().map(|(_, room)| room.most_disk_pages()).max().unwrap_or(0),
        parities,
        survives: parities.min((view.members.len() - 1) / 2),
        nodes: view.members.len(),
        vcpus: vcpus.max().unwrap_or(0),
        stripe_width: view.stripes.iter().map(|stripe| stripe.slabs.len()).max().unwrap_or(0),
        protected: view.shape.protect && view.members.len() >= MIN_PROTECTED_MEMBERS,
        room: view.rooms().map(|(_, room)| room).max_by_key(fullness).expect("a view has a member"),
    }
}

/// What would follow a loss in a first view, unless that would end the guest.
pub fn aftermath_of(view: &View) -> Option<Aftermath> {
    let victims = view.members.iter().take(MOST_VICTIMS_TRIED).filter(|_| view.shape.protect);
    let suspended_pages = most_suspended_pages(view, victims.clone());
    victims.map(|member| aftermath_of_losing(view, member, suspended_pages)).reduce(|a, b| Aftermath {
        suspended_pages,
        layout: std::cmp::max_by_key(a.layout, b.layout, |it| (it.room.file_pages, it.room.ram_pages())),
        traffic_pages: a.traffic_pages.max(b.traffic_pages),
        most_file_pages: a.most_file_pages.max(b.most_file_pages),
    })
}

/// What the busiest link carries after the loss of a first view's last member, if output waits for that.
pub fn awaited_repair_pages(view: &View) -> Option<u64> {
    let has_none_to_spare = view.shape.protect && !view.has_second_parity();
    let waits = has_none_to_spare && !view.shape.tolerance.unprotected_output;
    let lost = view.members.last().filter(|_| waits && view.members.len() > MIN_PROTECTED_MEMBERS)?;
    Some(busiest_link_pages(&lose(&mut Planner::new(view), view, lost.id)))
}

fn aftermath_of_losing(view: &View, lost: &Member, suspended_pages: u64) -> Aftermath {
    let views = lose_and_replace(&mut Planner::new(view), view, lost);
    let most_file_pages = views.iter().map(|view| layout_of(view).disk_pages).fold(0, u64::max);
    let (layout, traffic_pages) = (layout_of(&views[0]), busiest_link_pages(&views[0]));
    Aftermath { layout, traffic_pages, most_file_pages, suspended_pages }
}

/// Repairs leave narrower stripes than the first view had, and so more parity. A suspension waits until nothing moves.
///
/// Frames stay where they were put, so a spill file counts at its largest.
fn most_suspended_pages<'a>(first: &View, victims: impl Iterator<Item = &'a Member>) -> u64 {
    let (mut planner, mut view, mut most) = (Planner::new(first), first.clone(), 0);
    let mut largest_files = BTreeMap::<NodeId, u64>::new();
    for victim in victims {
        let views = lose_and_replace(&mut planner, &view, victim);
        for (step, view) in views.iter().enumerate() {
            for (node, room) in view.rooms() {
                let file_pages = largest_files.entry(node).or_default();
                *file_pages = room.most_file_pages().max(*file_pages);
                if step == 0 || step + 1 == views.len() {
                    most = most.max(*file_pages + room.log_pages + room.snapshot_pages());
                }
            }
        }
        view = views.into_iter().next_back().expect("a loss makes a view");
    }
    most
}

/// The view that follows a loss, and then those that take in a node like the lost one.
fn lose_and_replace(planner: &mut Planner, view: &View, lost: &Member) -> Vec<View> {
    let (after, mut joiners) = (lose(planner, view, lost.id), vec![*lost]);
    let next = |view: &View| planner.plan(view.successor(true), &std::mem::take(&mut joiners));
    std::iter::successors(Some(after), next).collect()
}

fn lose(planner: &mut Planner, view: &View, lost: NodeId) -> View {
    let mut rest = view.successor(true);
    rest.members.retain(|member| member.id != lost);
    rest.replicas.iter_mut().for_each(|replica| replica.seeded = true);
    planner.fail_over(rest, &[lost], &[])
}

/// The most that a member sends or receives to make a view whole.
fn busiest_link_pages(view: &View) -> u64 {
    let (mut sent, mut received) = (BTreeMap::<NodeId, u64>::new(), BTreeMap::<NodeId, u64>::new());
    for (slab, reader) in view.rebuilding_reads().into_iter().chain(view.filling_reads()) {
        let pages = u64::from(view.shape.pages_in(slab));
        *sent.entry(view.homes[slab.index()]).or_default() += pages;
        *received.entry(reader).or_default() += pages;
    }
    sent.into_values().chain(received.into_values()).max().unwrap_or(0)
}
