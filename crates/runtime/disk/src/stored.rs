//! Which runs a node's folder holds something of, for an operator who has no state folder.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Error, RunId, ShareReport, layout};

/// A run that would lose something if the folder were emptied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// Which it is.
    pub run: RunId,
    /// Whether the folder has a share of a snapshot that is not known to be stale, or a redo log.
    pub has_share: bool,
    /// If it has a copy of the disks, the client's [note](crate::Catalog::origin) in that.
    pub origin: Option<String>,
}

impl Stored {
    /// Looks in a folder, and changes nothing.
    pub fn all_in(folder: &Path) -> Result<Vec<Self>, Error> {
        let catalogs = layout::sealed_copies(folder)?.into_iter().map(|(_, seal)| seal.catalog);
        let catalogs = catalogs.filter(|catalog| !catalog.disks.is_empty());
        let mut origins = BTreeMap::from_iter(catalogs.map(|catalog| (catalog.run, catalog.origin)));
        let look = |run| {
            let ShareReport { manifest, fault, is_spent, spent_through, has_log, .. } =
                ShareReport::of(folder, run);
            let has_share = has_log
                || fault.is_some()
                || manifest.is_some_and(|it| !is_spent && it.view.id > spent_through);
            Self { run, has_share, origin: origins.remove(&run) }
        };
        Ok(layout::runs(folder)?
            .into_iter()
            .map(look)
            .filter(|it| it.has_share || it.origin.is_some())
            .collect())
    }
}
