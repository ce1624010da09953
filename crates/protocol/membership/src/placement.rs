//! Where everything starts: the first view.
//!
//! Each node gets one contiguous range of slabs and one of vCPUs, which the guest is shown as a NUMA
//! node. A [hub](crate::hub) has its range kept by the others.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use spanvm_units::{Load, Member, NodeId, REPLICAS, Replica, Shape, SlabId, StripeId, View, ViewId};

use crate::assign::{self, deal, ring, spread};
use crate::fit::{DoesNotFit, check_fit};
use crate::hub;
use crate::stripes::Striper;

/// The RAM and the vCPUs that start on one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumaRange {
    /// The node.
    pub node: NodeId,
    /// Its vCPUs, which may be none.
    pub vcpus: Range<u16>,
    /// Its pages.
    pub pages: Range<u32>,
}

/// Makes the first view in RAM if it can, and otherwise with up to `disk_pages` of each node in a file.
///
/// The default is half of the smallest budget. A guest that needs more would crawl, and is more likely a mistake.
pub fn place(shape: Shape, members: Vec<Member>, disk_pages: Option<u32>) -> Result<View, DoesNotFit> {
    let half_a_budget = members.iter().map(|member| member.budget_pages / 2).min();
    let disk_pages = disk_pages.or(half_a_budget).unwrap_or(0);
    first_view(shape, members.clone()).or_else(|_| first_view(Shape { disk_pages, ..shape }, members))
}

/// Places a guest on the nodes that it boots on. The first of them runs vCPU 0 and the devices.
pub fn first_view(shape: Shape, members: Vec<Member>) -> Result<View, DoesNotFit> {
    let ids: Vec<NodeId> = members.iter().map(|member| member.id).collect();
    assert!(!ids.is_empty(), "a guest needs a node");
    let ranges = deal(shape.slabs(), &ids);
    let storage_nodes = hub::storage_nodes(shape, &members, ids.iter().copied());
    let homes = spread(&ranges, &ids, &assign::ids(&storage_nodes));
    let protect = shape.protect && ids.len() > 1;
    let mut stripes = Vec::new();
    if protect {
        let slabs = (0..shape.slabs()).map(SlabId);
        // The folders' room is for the caller to judge, which knows what else they must hold.
        let unbounded = Vec::from_iter(members.iter().map(|&it| Member { spill_pages: u32::MAX, ..it }));
        stripes = Striper::new(shape, &unbounded, &homes, &homes).cover(slabs, &[], &mut StripeId(0));
        stripes.iter_mut().for_each(|stripe| stripe.seeded = true);
    }
    check_fit(shape, &members, &homes, &stripes)?;
    let replicas = ids.iter().take(if protect { REPLICAS } else { 1 });
    Ok(View {
        id: ViewId(1),
        shape,
        homes,
        stripes,
        inheritances: Vec::new(),
        degraded: Vec::new(),
        hosts: deal(shape.vcpus.into(), &ids),
        devices: ids[0],
        replicas: replicas.map(|&node| Replica { node, seeded: true }).collect(),
        backups: if protect { ring(&ids) } else { BTreeMap::new() },
        resume: None,
        members,
    })
}

/// A guest's NUMA nodes, one for each member, in order. Only the first view is laid out like this.
pub fn numa_ranges(view: &View) -> Vec<NumaRange> {
    let (mut vcpu, mut page) = (0, 0);
    let loads = Load::of_all(view.shape, &deal(view.shape.slabs(), &assign::ids(&view.members)), &[]);
    let range = |member: &Member| {
        let (first_vcpu, first_page) = (vcpu, page);
        vcpu += view.vcpus_on(member.id).count() as u16;
        page += loads.get(&member.id).map_or(0, |load| load.home_pages as u32);
        NumaRange { node: member.id, vcpus: first_vcpu..vcpu, pages: first_page..page }
    };
    view.members.iter().map(range).collect()
}
