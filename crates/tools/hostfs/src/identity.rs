//! Which node a path has now, where its metadata alone does not say.
//!
//! A node stands only for what equals all that the guest has had of it. Two things can break that with no change of a version.
//! Another folder can take a folder's path. And a file's bytes can change and leave its times: within one tick of the file
//! system's clock, or through a mapping whose pages are dirty already. Either way the path then gets another node.

use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use cap_std::fs::{Metadata, MetadataExt};

use crate::error;
use crate::ledger::Entry;
use crate::shared_files::{SharedFiles, has_digests};
use crate::version::{Version, identity_of, vary};

/// For so long after a change, a file's times are not relied on. Linux writes a dirty page back within a minute, and the
/// next store then moves them. The rest is for a file server's clock.
const UNSETTLED: Duration = Duration::from_secs(600);

impl SharedFiles {
    /// The version at a path, with the node that a lookup gives.
    pub fn version(&self, path: &Path, metadata: &Metadata) -> io::Result<Version> {
        let version = Version::of(path, metadata);
        let number = match version.is_folder() {
            true => self.node_of_folder(path, version.number, identity_of(metadata))?,
            false => self.ledger.lock().successor(version.number),
        };
        Ok(Version { number, ..version })
    }

    /// A share's top has one node for good, so another folder takes its place only at the user's word.
    fn node_of_folder(&self, path: &Path, first: u64, identity: u64) -> io::Result<u64> {
        let known = self.ledger.lock().folders(first).to_vec();
        if let Some(&(node, _)) = known.iter().find(|it| it.1 == identity) {
            return Ok(node);
        }
        let is_top = path.iter().count() == 1;
        let node = match known.last() {
            None => first,
            Some(_) if is_top && self.witness.passes_errors() => first,
            Some(&(node, _)) if self.has_all_that_was_given(path) => node,
            Some(_) if is_top => return Err(error(libc::ESTALE)),
            Some(_) => vary(first, identity),
        };
        self.ledger.lock().record(Entry::Folder { first, node, identity }).map(|()| node)
    }

    /// Whether a folder has every name that the guest has heard of below it, and the bytes that it has had.
    fn has_all_that_was_given(&self, folder: &Path) -> bool {
        self.nodes.below(folder).into_iter().all(|(path, mut nodes)| {
            nodes.retain(|&node| self.ledger.lock().given(node).is_some_and(|it| it.version.is_file()));
            self.tree.metadata(&path).is_ok()
                && (nodes.is_empty() || nodes.into_iter().any(|node| self.open_file(node).is_ok()))
        })
    }

    /// To be called as a file is opened. If the bytes that the guest may have cached are no longer the host's, its node goes stale.
    pub fn check_cached_bytes(&self, node: u64) -> io::Result<()> {
        let (now, (_, file, version)) = (SystemTime::now(), self.open_file(node)?);
        let (metadata, mut ledger) = (file.metadata()?, self.ledger.lock());
        let Some(given) = ledger.given(node).filter(|given| !given.is_settled) else { return Ok(()) };
        if !has_digests(&file, version, &given.digests)? {
            return ledger.record(Entry::Outdated { number: version.number });
        }
        let changed = UNIX_EPOCH + Duration::from_secs(metadata.ctime().max(0) as u64);
        let is_settled = now.duration_since(changed).is_ok_and(|age| age > UNSETTLED);
        let identity = identity_of(&metadata);
        let is_news = is_settled || given.identity != Some(identity);
        if is_news { ledger.record(Entry::Checked { node, identity, is_settled }) } else { Ok(()) }
    }

    /// The size that a file which the guest has opened has now, unless another has taken its path.
    pub fn size_in_place(&self, node: u64) -> Option<u64> {
        let metadata = self.tree.metadata(&self.path(node).ok()?).ok()?;
        (self.ledger.lock().given(node)?.identity? == identity_of(&metadata)).then_some(metadata.len())
    }
}
