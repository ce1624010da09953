//! The log of views: a stripe of two slabs on three nodes, then mirrors on two, then one node alone.

use spanvm_membership::{Inheritance, Member, Resume, Shape, Stripe, View};
use spanvm_units::{Epoch, NodeId, SlabId, StripeId, Tolerance, ViewId};

pub const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
pub const SHAPE: Shape = Shape {
    vcpus: 0,
    ram_pages: 4,
    slab_pages: 2,
    protect: true,
    interpret: false,
    disk_pages: 0,
    allows_hub: true,
    tolerance: Tolerance::ONE_LOSS,
};

/// What a view follows from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    /// The nodes that have been lost, in order.
    lost: [Option<NodeId>; 2],
    /// After the first loss, the node that may be lost next. Only its slabs get mirrors, since no other mirror would be used.
    lost_next: Option<NodeId>,
    /// The last commit before the view.
    pub start: Epoch,
}

impl History {
    pub fn losses(self) -> usize {
        self.lost.iter().flatten().count()
    }

    pub fn members(self) -> impl Iterator<Item = NodeId> {
        NODES.into_iter().filter(move |&node| !self.lost.contains(&Some(node)))
    }

    /// What may follow if a node is lost now.
    pub fn losses_of(mut self, node: NodeId, committed: Epoch) -> impl Iterator<Item = Self> {
        let is_its_turn = self.lost_next.is_none_or(|next| next == node);
        self.lost[self.losses().min(1)] = Some(node);
        let next = move |lost_next| Self { start: committed, lost_next: Some(lost_next), ..self };
        self.members().filter(move |_| is_its_turn).map(next)
    }

    pub fn view(self) -> View {
        let mut view = self.lost.into_iter().flatten().fold(first_view(), fail_over);
        view.stripes.retain(|it| self.lost_next.is_none_or(|next| view.homes[it.slabs[0].index()] == next));
        let resume = Resume {
            epoch: self.start,
            vcpu_sources: Vec::new(),
            devices_source: view.devices,
            is_held: false,
            failovers: self.losses() as u32,
        };
        View { resume: (self.losses() > 0).then_some(resume), ..view }
    }
}

fn first_view() -> View {
    let member = |id| Member {
        id,
        address: ([127, 0, 0, 1], 0).into(),
        pid: 0,
        budget_pages: 0,
        spill_pages: u32::MAX,
        file_system: 0,
    };
    let (inheritances, hosts, replicas, backups, resume) = Default::default();
    View {
        id: ViewId(1),
        shape: SHAPE,
        members: NODES.map(member).into(),
        homes: NODES[..2].into(),
        stripes: vec![Stripe {
            gaps: 0,
            id: StripeId(0),
            slabs: vec![SlabId(0), SlabId(1)],
            holder: NODES[2],
            second_holder: None,
            seeded: true,
        }],
        devices: NODES[0],
        inheritances,
        degraded: Vec::new(),
        hosts,
        replicas,
        backups,
        resume,
    }
}

/// Each lost slab goes to the holder of its parity, and every slab gets a new mirror if there is a node for it.
fn fail_over(mut view: View, lost: NodeId) -> View {
    view.id = view.id.next();
    view.members.retain(|member| member.id != lost);
    view.inheritances.clear();
    for from in std::mem::take(&mut view.stripes) {
        for &slab in &from.slabs {
            if view.homes[slab.index()] == lost {
                view.homes[slab.index()] = from.holder;
                view.inheritances.extend(from.parities().map(|from| Inheritance { slab, from }));
            }
            let (id, holder) = (StripeId(1 + slab.0), view.peers_of(view.homes[slab.index()]).next());
            view.stripes.extend(holder.map(|holder| Stripe {
                gaps: 0,
                id,
                slabs: vec![slab],
                holder,
                second_holder: None,
                seeded: false,
            }));
        }
    }
    view
}
