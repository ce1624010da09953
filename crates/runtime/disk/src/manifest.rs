//! The stored form of a share's [`Manifest`].
//!
//! Snapshots outlive releases, and a [`View`] changes between them. So these types must never change.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use spanvm_units::{
    Code, Medium, Member, NodeId, Parity, Replica, Resume, Shape, SlabId, Stripe, StripeId, Tolerance, View,
    ViewId,
};

use crate::{FlushNumber, Manifest};

#[derive(Serialize, Deserialize)]
struct StoredManifest {
    version: u32,
    node: NodeId,
    id: ViewId,
    shape: StoredShape,
    members: Vec<Member>,
    homes: Vec<NodeId>,
    stripes: Vec<(StripeId, Vec<SlabId>, NodeId, bool)>,
    /// Always zero, since a held view has nothing to repair.
    inheritances: u8,
    hosts: Vec<NodeId>,
    devices: NodeId,
    replicas: Vec<Replica>,
    backups: BTreeMap<NodeId, NodeId>,
    resume: Option<Resume>,
}

#[derive(Serialize, Deserialize)]
struct StoredShape {
    vcpus: u16,
    ram_pages: u32,
    slab_pages: u32,
    protect: bool,
    interpret: bool,
    disk_pages: u32,
    allows_hub: bool,
}

/// What follows that, unless the share is older than the second parity.
#[derive(Default, Serialize, Deserialize)]
struct SecondParities {
    tolerance: StoredTolerance,
    /// One for each stripe.
    holders: Vec<Option<NodeId>>,
}

#[derive(Default, Serialize, Deserialize)]
enum StoredTolerance {
    #[default]
    Plain,
    /// The rest have `evict_after_s` and `unprotected_output`.
    SecondInRam(Option<u32>, bool),
    SecondOnDisk(Option<u32>, bool),
    NoSecond(Option<u32>, bool),
    NoSecondYet(Option<u32>, bool),
}

impl From<Tolerance> for StoredTolerance {
    fn from(
        Tolerance {
            second_parity,
            awaits_second_parity,
            evict_after_s,
            unprotected_output,
            most_log_pages: _,
        }: Tolerance,
    ) -> Self {
        match second_parity {
            Some(Medium::Ram) => Self::SecondInRam(evict_after_s, unprotected_output),
            Some(Medium::Disk) => Self::SecondOnDisk(evict_after_s, unprotected_output),
            None if awaits_second_parity => Self::NoSecondYet(evict_after_s, unprotected_output),
            None => Self::NoSecond(evict_after_s, unprotected_output),
        }
    }
}

impl From<StoredTolerance> for Tolerance {
    fn from(stored: StoredTolerance) -> Self {
        let awaits_second_parity = matches!(stored, StoredTolerance::NoSecondYet(..));
        let (second_parity, evict_after_s, unprotected_output) = match stored {
            StoredTolerance::Plain => (None, None, false),
            StoredTolerance::SecondInRam(seconds, speaks) => (Some(Medium::Ram), seconds, speaks),
            StoredTolerance::SecondOnDisk(seconds, speaks) => (Some(Medium::Disk), seconds, speaks),
            StoredTolerance::NoSecond(seconds, speaks) | StoredTolerance::NoSecondYet(seconds, speaks) => {
                (None, seconds, speaks)
            }
        };
        Self { second_parity, awaits_second_parity, evict_after_s, unprotected_output, most_log_pages: None }
    }
}

/// A parity that a degraded stripe has to spare. They follow the flush number.
#[derive(Serialize, Deserialize)]
struct SpareParity {
    stripe: StripeId,
    slabs: Vec<SlabId>,
    holder: NodeId,
    is_second: bool,
}

impl From<Parity> for SpareParity {
    fn from(Parity { stripe, slabs, holder, code, gaps: _ }: Parity) -> Self {
        Self { stripe, slabs, holder, is_second: code == Code::Weighted }
    }
}

/// The gaps of the stripes that have any, degraded or not. They come last.
type Gaps = BTreeMap<StripeId, u16>;

/// An older share ends before the parts that were added later.
fn take_if_any<T: DeserializeOwned + Default>(bytes: &[u8]) -> Option<(T, &[u8])> {
    if bytes.is_empty() { Some((T::default(), bytes)) } else { postcard::take_from_bytes(bytes).ok() }
}

impl Manifest {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let View { id, shape, members, homes, stripes, hosts, devices, replicas, backups, resume, .. } =
            View::clone(&self.view);
        let Shape { vcpus, ram_pages, slab_pages, protect, interpret, disk_pages, allows_hub, tolerance } =
            shape;
        let second = SecondParities {
            tolerance: tolerance.into(),
            holders: stripes.iter().map(|it| it.second_holder).collect(),
        };
        let stored = StoredManifest {
            version: self.version,
            node: self.node,
            id,
            shape: StoredShape { vcpus, ram_pages, slab_pages, protect, interpret, disk_pages, allows_hub },
            members,
            homes,
            stripes: stripes.into_iter().map(|it| (it.id, it.slabs, it.holder, it.seeded)).collect(),
            inheritances: 0,
            hosts,
            devices,
            replicas,
            backups,
            resume,
        };
        let spare = Vec::from_iter(self.view.degraded.iter().cloned().map(SpareParity::from));
        let whole = self.view.stripes.iter().map(|it| (it.id, it.gaps));
        let mut gaps = Gaps::from_iter(whole.chain(self.view.degraded.iter().map(|it| (it.stripe, it.gaps))));
        gaps.retain(|_, gaps| *gaps != 0);
        postcard::to_stdvec(&(
            stored,
            second,
            (self.synced.view, self.synced.count),
            spare,
            tolerance.most_log_pages,
            gaps,
        ))
        .expect("a manifest can be encoded")
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (stored, rest): (StoredManifest, _) = postcard::take_from_bytes(bytes).ok()?;
        let (second, rest): (SecondParities, _) = take_if_any(rest)?;
        let ((view, count), rest): ((ViewId, u64), _) = take_if_any(rest)?;
        let (spare, rest): (Vec<SpareParity>, _) = take_if_any(rest)?;
        let (most_log_pages, rest) = take_if_any(rest)?;
        let (gaps, _): (Gaps, _) = take_if_any(rest)?;
        let gaps_of = |stripe| gaps.get(&stripe).copied().unwrap_or(0);
        let synced = FlushNumber { view, count };
        let (tolerance, mut holders) =
            (Tolerance { most_log_pages, ..second.tolerance.into() }, second.holders.into_iter());
        let StoredShape { vcpus, ram_pages, slab_pages, protect, interpret, disk_pages, allows_hub } =
            stored.shape;
        let stripe = |(id, slabs, holder, seeded)| Stripe {
            id,
            slabs,
            holder,
            second_holder: holders.next().flatten(),
            seeded,
            gaps: gaps_of(id),
        };
        let parity = |SpareParity { stripe, slabs, holder, is_second }| {
            let code = if is_second { Code::Weighted } else { Code::Xor };
            Parity { stripe, slabs, holder, code, gaps: gaps_of(stripe) }
        };
        let view = View {
            id: stored.id,
            shape: Shape {
                vcpus,
                ram_pages,
                slab_pages,
                protect,
                interpret,
                disk_pages,
                allows_hub,
                tolerance,
            },
            members: stored.members,
            homes: stored.homes,
            stripes: stored.stripes.into_iter().map(stripe).collect(),
            inheritances: Vec::new(),
            degraded: spare.into_iter().map(parity).collect(),
            hosts: stored.hosts,
            devices: stored.devices,
            replicas: stored.replicas,
            backups: stored.backups,
            resume: stored.resume,
        };
        (stored.inheritances == 0).then(|| Self {
            version: stored.version,
            node: stored.node,
            view: view.into(),
            synced,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_of_whole_and_degraded_stripes_are_kept() {
        let stripe = |id, gaps| Stripe {
            id: StripeId(id),
            slabs: vec![SlabId(id)],
            holder: NodeId(2),
            second_holder: Some(NodeId(3)),
            seeded: true,
            gaps,
        };
        let view = View {
            id: ViewId(2),
            shape: Shape::new(1, 192, 3, true),
            members: Vec::new(),
            homes: vec![NodeId(1); 3],
            stripes: vec![stripe(0, 0), stripe(1, 0b11)],
            inheritances: Vec::new(),
            degraded: stripe(2, 0b101).parities().skip(1).collect(),
            hosts: vec![NodeId(1)],
            devices: NodeId(1),
            replicas: Vec::new(),
            backups: BTreeMap::new(),
            resume: None,
        };
        let manifest =
            Manifest { version: 1, node: NodeId(1), view: view.into(), synced: FlushNumber::default() };
        assert_eq!(Manifest::decode(&manifest.encode()).unwrap().view, manifest.view);
    }
}
