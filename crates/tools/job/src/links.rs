//! Which symbolic links a guest may leave among its results: those that lead to another result.
//!
//! Any other link means nothing on the host, where the guest's files are not. It could only lead the next program
//! that writes there, spanvm included, to a file of the user's.

use std::iter::repeat_n;
use std::path::{Component, Path, PathBuf};

/// The target to give on the host to a link that lies `depth` folders below the top of the results, which are at
/// `origin` in the guest. `None` if it might lead out of them.
///
/// A target may climb only at its start, where every step is through a real folder. After a name, which may be a
/// link itself, there is no telling where `..` leads.
pub(crate) fn confine(target: &Path, depth: usize, origin: &Path) -> Option<PathBuf> {
    let target = match target.strip_prefix(origin) {
        Ok(rest) => repeat_n(Path::new(".."), depth).chain([rest]).collect(),
        Err(_) => target.to_owned(),
    };
    let steps = || target.components().filter(|&step| step != Component::CurDir);
    let climbs = steps().take_while(|&step| step == Component::ParentDir).count();
    let then_descends = steps().skip(climbs).all(|step| matches!(step, Component::Normal(_)));
    (climbs <= depth && then_descends && !target.as_os_str().is_empty()).then_some(target)
}
