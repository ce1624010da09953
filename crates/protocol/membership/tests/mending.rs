//! How much a repair reads, counted in the view that follows a loss.

use std::sync::Arc;

use spanvm_membership::{Member, Resume, Shape, View, layout_of, place, view_after_suspension};
use spanvm_units::{Epoch, Medium, NodeId, Tolerance};

const GIB: u32 = 1 << 18;

fn start(nodes: u32, ram_gib: u32, budget_gib: u32, tolerance: Tolerance) -> View {
    let member = |n| Member {
        id: NodeId(n),
        address: ([127, 0, 0, 1], n as u16).into(),
        pid: n,
        budget_pages: budget_gib * GIB,
        spill_pages: u32::MAX,
        file_system: n,
    };
    let shape =
        Shape { tolerance, allows_hub: false, ..Shape::new(384, ram_gib * GIB, nodes as usize, true) };
    place(shape.with_smaller_slabs(), (1..=nodes).map(member).collect(), Some(0)).unwrap()
}

fn lose(view: &View, lost: NodeId) -> View {
    let (vcpu_sources, devices_source) = (view.hosts.clone(), view.devices);
    let resume = Resume { epoch: Epoch(1), vcpu_sources, devices_source, is_held: true, failovers: 0 };
    let mut held = View { resume: Some(resume), ..view.successor(true) };
    held.replicas.iter_mut().for_each(|replica| replica.seeded = true);
    let after = Arc::unwrap_or_clone(view_after_suspension(held.clone().into(), Some(lost)).unwrap());
    after.check().and(after.check_follows(&held, false)).unwrap();
    after
}

/// Over each of the first ten victims, the most slabs that are read for each that was lost.
fn most_reads_per_lost_slab(view: &View) -> f64 {
    let reads_per_slab = |member: &Member| {
        let after = lose(view, member.id);
        assert_eq!(layout_of(&after).parities, view.shape.tolerance.losses());
        assert!(after.covers_all(&after.stripes));
        let reads = after.rebuilding_reads().len() + after.filling_reads().len();
        reads as f64 / after.inheritances.len() as f64
    };
    view.members.iter().take(10).map(reads_per_slab).fold(0.0, f64::max)
}

#[test]
fn loss_reads_little_more_than_a_stripe_for_each_lost_slab() {
    let (one, two) = (Tolerance::ONE_LOSS, Tolerance::two_losses(Medium::Disk));
    for (nodes, ram_gib, budget_gib, tolerance, width, most) in [
        (10, 1536, 174, two, 8, 12.0),
        (10, 1536, 356, two, 7, 11.5),
        (10, 1536, 374, two, 5, 9.5),
        (10, 1536, 174, one, 9, 10.5),
        (64, 1440, 26, two, 9, 13.5),
        (10, 64, 64, Tolerance::two_losses(Medium::Ram), 1, 3.2),
    ] {
        let view = start(nodes, ram_gib, budget_gib, tolerance);
        let reads = most_reads_per_lost_slab(&view);
        println!("{nodes} nodes, stripes of {width}+{}: {reads:.2}", tolerance.losses());
        assert_eq!(layout_of(&view).stripe_width, width);
        assert!(reads <= most, "{reads} on {nodes} nodes");
    }
}

#[test]
fn slabs_keep_their_coefficients_through_one_loss_after_another() {
    let mut view = start(12, 512, 80, Tolerance::two_losses(Medium::Disk));
    for lost in (1..=4).map(NodeId) {
        view = lose(&view, lost);
        let derived = Vec::from_iter(view.fills().filter(|fill| fill.base.is_some()));
        assert!(derived.len() > 10, "only {} parities have a base", derived.len());
        for fill in derived {
            assert!(fill.slabs_to_read().all(|slab| !fill.parity.slabs.contains(&slab)), "{fill:?}");
        }
    }
}
