//! Which symbolic links a guest may leave among its results: those that lead to another result.
//!
//! Any other link means nothing on the host, where the guest's files are not. It could only lead the next program
//! that writes there, spanvm included, to a file of the user's.
//!
//! A link must stay among the results both as it is written and as the host resolves it, since the folder may hold the
//! user's own links and reserved paths. Those are its *exits*.

use std::collections::HashSet;
use std::fs;
use std::io;
use std::iter::repeat_n;
use std::path::{Component, Path, PathBuf};

use crate::paths::trace;
use crate::reserved::Reserved;

/// Finds the exits of a folder of results.
pub(crate) struct Exits {
    top: PathBuf,
    /// Folders from which no path leads to an exit. They are remembered, so that each is searched once.
    closed: HashSet<PathBuf>,
}

impl Exits {
    /// The path of `top` is resolved.
    pub fn new(top: PathBuf) -> Self {
        Self { top, closed: HashSet::new() }
    }

    /// Whether a link may be made at an absolute path. Neither it nor any other link may come to lead to an exit.
    pub fn allow(&mut self, link: &Path, target: &Path, reserved: &Reserved) -> bool {
        let path = link.parent().unwrap_or(link).join(target);
        if !self.can_be_reached_from(&path, reserved) {
            return true;
        }
        // It may lead to a folder that has an exit, unless an earlier link would go on from there.
        self.closed.clear();
        self.resolve_within(&path, reserved).is_some() && self.has_link_through(link).is_ok_and(|has| !has)
    }

    fn has_link_through(&self, place: &Path) -> io::Result<bool> {
        let mut paths = vec![self.top.clone()];
        while let Some(path) = paths.pop() {
            let kind = fs::symlink_metadata(&path)?.file_type();
            if kind.is_dir() {
                paths.extend(ways_on(&path)?);
            } else if kind.is_symlink() && path != place {
                let mut passes = false;
                let end = trace(&path, &mut |link| passes |= link == place);
                if passes || end != place && end.starts_with(place) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether a path leads to an exit, or to a folder from which a longer path could.
    fn can_be_reached_from(&mut self, path: &Path, reserved: &Reserved) -> bool {
        let (mut paths, mut searched) = (vec![path.to_owned()], HashSet::new());
        while let Some(path) = paths.pop() {
            let Some(end) = self.resolve_within(&path, reserved) else { return true };
            if !end.is_dir() || self.closed.contains(&end) || !searched.insert(end.clone()) {
                continue;
            }
            match ways_on(&end) {
                Ok(ways) if !reserved.has_a_name_in(&end) => paths.extend(ways),
                _ => return true,
            }
        }
        self.closed.extend(searched);
        false
    }

    fn resolve_within(&self, path: &Path, reserved: &Reserved) -> Option<PathBuf> {
        let is_open = |path: &Path| {
            let mut below_top = path.ancestors().take_while(|&it| it != self.top);
            path.starts_with(&self.top) && !below_top.any(|it| reserved.contains_path(it))
        };
        let mut links_are_open = true;
        let end = trace(path, &mut |link| links_are_open &= is_open(link));
        (links_are_open && is_open(&end)).then_some(end)
    }
}

/// The folders and links in a folder.
fn ways_on(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let way = |entry: fs::DirEntry| Ok((!entry.file_type()?.is_file()).then(|| entry.path()));
    fs::read_dir(folder)?.filter_map(|entry| entry.and_then(way).transpose()).collect()
}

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
