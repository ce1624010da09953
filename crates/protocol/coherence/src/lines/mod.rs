//! Coherence by the line, for pages that are used too sparsely to be worth moving whole.
//!
//! Such a page keeps its home and its directory entry, in which all of its lines are one holder, [`BY_LINES`]. That holder is the home's
//! [`LineDirectory`]. It requests the page like any node, and hands out the lines. When the page is recalled it recalls them
//! all, and gives the page back once the last has returned. So a page is held whole while any of its lines is out only if all of them just read.
//!
//! ```text
//! holder -> home   request(line, need, words)     home -> holder   grant(line, rights), with the bytes
//! holder -> home   release(line, kept words),     home -> holder   recall(line, words to keep)
//!                  with the bytes if written
//! ```
//!
//! Lines are held by vCPUs and not by nodes, as a processor's private cache holds them, so a node's cores share nothing on
//! their account. Each word of a line has one writer or any number of readers. At the end of an epoch a holder also *writes back* the lines that it has
//! written, and keeps them. Messages about a line between a holder and its home must arrive in the order in which they were made.
//!
//! A grant has every word that is free, which is nearly always the whole line. But a recall leaves its holder the words that it has asked for
//! and its rival has not. So a line that is shared falsely is *split* after a few misses, and then none of its holders misses it again.
//!
//! Only a vCPU that waits for nothing keeps a line pinned, so a recall waits for nothing but the end of its holder's slice, and no wait can close a cycle. The price is that
//! a line may be gone before it is used. A vCPU that keeps missing must therefore ask for the page, which is pinned.

mod directory;
mod holder;

use spanvm_units::{Access, NodeId, VcpuId};

pub use self::directory::{LineAction, LineDirectory, LineRequest};
pub use self::holder::{LineHolder, LineHolderAction, Ways};

/// The holder of every page that is served by lines. No node has this id.
pub const BY_LINES: NodeId = NodeId(u32::MAX);

/// A vCPU, on a node that it runs on or has run on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HolderId(pub NodeId, pub VcpuId);

/// What a holder asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Need {
    /// To read.
    Read,
    /// To read, and to write too if no other holder has the line. That saves a second request.
    ReadOrWrite,
    /// To write.
    Write,
}

impl Need {
    /// The least access that satisfies it.
    pub fn access(self) -> Access {
        if self == Self::Write { Access::Write } else { Access::Read }
    }
}
