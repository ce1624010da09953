//! The first view of a guest that may be given more RAM.
//!
//! A protected guest needs the room only when it grows, since nodes can join until then. Any other has one view, and needs it now.

use spanvm_membership::{Member, Shape, View, first_view_with_ram};

use super::protection::{Headroom, Protection};
use crate::{Error, Size};

/// A guest is cut into slabs as if it had this share of its most RAM, so that views stay small however far it grows.
const SHARE_OF_MOST: u32 = 8;
/// Every node still has a few slabs at first.
const MOST_TIMES_FIRST: u32 = 16;

pub(crate) fn first_view(
    protection: Protection,
    shape: Shape,
    most_pages: u32,
    members: &[Member],
    node_disk: Option<Size>,
    headroom: impl Fn(&View) -> Headroom,
) -> Result<View, Error> {
    if most_pages == shape.ram_pages {
        return protection.first_view(shape, members, node_disk, headroom);
    }
    let as_if =
        (most_pages / SHARE_OF_MOST).clamp(shape.ram_pages, shape.ram_pages.saturating_mul(MOST_TIMES_FIRST));
    let shape = Shape { slab_pages: Shape::new(shape.vcpus, as_if, members.len(), true).slab_pages, ..shape };
    let largest =
        protection.first_view(Shape { ram_pages: most_pages, ..shape }, members, node_disk, &headroom);
    if shape.protect {
        // A second parity stays where it is put, so it must not take room that the guest may come to need.
        let medium = largest.ok().and_then(|view| view.shape.tolerance.second_parity);
        return protection.first_view(shape, members, node_disk, |view| match headroom(view) {
            Headroom::Ample if view.shape.tolerance.second_parity != medium => Headroom::Scant,
            headroom => headroom,
        });
    }
    let advice = |error: Error| {
        error.with_advice(
            "no node can join a guest without protection, so its --max-memory must fit now".into(),
        )
    };
    let shape = Shape { ram_pages: shape.ram_pages, ..largest.map_err(advice)?.shape };
    let first = spanvm_membership::first_view(shape, members.into()).map_err(Error::DoesNotFit)?;
    first_view_with_ram(&first, most_pages).map_err(|why| advice(Error::ResizeRefused(why.to_string())))
}
