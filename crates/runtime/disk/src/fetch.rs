//! Mending damaged blocks of the primary's own copy from another replica's.
//!
//! The request travels in that replica's stream of orders, so the reply holds every earlier change. It lacks the
//! later ones, which the primary has made meanwhile, so it is thrown away if one of them has touched the blocks.

use spanvm_units::NodeId;

use crate::keeper::Keeper;
use crate::message::Order;
use crate::{Extent, Span, Storage};

/// A request that has not been answered.
pub(crate) struct Fetch {
    pub from: NodeId,
    pub span: Span,
    is_overtaken: bool,
}

/// Why blocks were not mended.
pub(crate) enum Unmended {
    /// The other replica does not have them either.
    Lost(String),
    /// This node's disk does not keep them.
    OwnDisk(String),
}

impl Fetch {
    pub fn new(from: NodeId, span: Span) -> Self {
        Self { from, span, is_overtaken: false }
    }

    pub fn handle_change(&mut self, order: &Order) {
        self.is_overtaken |= order.touches(self.span);
    }

    /// After success, whoever found the damage should look again.
    pub fn finish(
        self,
        reply: Result<Vec<u8>, String>,
        own: &mut Keeper<impl Storage>,
    ) -> Result<(), Unmended> {
        let Self { from, span, is_overtaken } = self;
        if is_overtaken {
            return Ok(());
        }
        let data = reply.and_then(|data| {
            if data.len() as u64 == span.bytes { Ok(data) } else { Err("it sent other blocks".into()) }
        });
        let data =
            data.map_err(|why| Unmended::Lost(format!("damage cannot be mended from node {from}: {why}")))?;
        own.carry_out(&span.order_to_write(data)).map_err(|it| Unmended::OwnDisk(it.why))?;
        own.read_for_peer(span).map_err(Unmended::OwnDisk)?;
        tracing::info!("the damage has been mended from node {from}");
        Ok(())
    }
}

impl Span {
    pub(crate) fn order_to_write(self, data: Vec<u8>) -> Order {
        Order::Write { disk: self.disk, extents: vec![Extent { offset: self.offset, data }] }
    }
}
