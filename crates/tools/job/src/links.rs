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

use crate::paths::{Trace, if_present};
use crate::reserved::Reserved;

/// Finds the exits of a folder of results.
pub(crate) struct Exits {
    top: PathBuf,
    /// Folders from which no path leads to an exit. They are remembered, so that each is searched once.
    closed: HashSet<PathBuf>,
    /// The links that have `..` after a name, once they have been looked for. Only the user makes such links.
    winding: Option<Vec<PathBuf>>,
}

impl Exits {
    /// The path of `top` is resolved.
    pub fn new(top: PathBuf) -> Self {
        Self { top, closed: HashSet::new(), winding: None }
    }

    /// Whether a link may be made at an absolute path. Neither it nor any other link may come to lead to an exit.
    pub fn allow(&mut self, link: &Path, target: &Path, reserved: &Reserved) -> io::Result<bool> {
        let path = link.parent().unwrap_or(link).join(target);
        if self.moves_a_turn(link)? {
            return Ok(false);
        } else if !self.can_be_reached_from(&path, reserved)? {
            return Ok(true);
        }
        // It may lead to a folder that has an exit, unless an earlier link would go on from there.
        self.closed.clear();
        Ok(self.resolve_within(&path, reserved)?.is_some() && !self.has_link_through(link)?)
    }

    /// Whether a link at `place` would choose where the `..` in a link of the user's leads.
    fn moves_a_turn(&mut self, place: &Path) -> io::Result<bool> {
        if self.winding.is_none() {
            let mut winding = Vec::new();
            for link in self.links()?.0 {
                let target = if_present(fs::read_link(&link))?;
                winding.extend(target.filter(|it| leading_climbs(it).is_none()).map(|_| link));
            }
            self.winding = Some(winding);
        }
        for link in self.winding.iter().flatten().filter(|&link| link != place) {
            let Trace { links, turns, .. } = Trace::of(link)?;
            if links.iter().chain(&turns).any(|it| it.starts_with(place)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A folder that the user cannot list may have one.
    fn has_link_through(&self, place: &Path) -> io::Result<bool> {
        let (links, are_all) = self.links()?;
        for link in links.iter().filter(|&link| link != place) {
            let Trace { end, links, .. } = Trace::of(link)?;
            if links.iter().any(|it| it == place) || end != place && end.starts_with(place) {
                return Ok(true);
            }
        }
        Ok(!are_all)
    }

    /// The links in the whole folder, and whether every folder in it could be listed.
    fn links(&self) -> io::Result<(Vec<PathBuf>, bool)> {
        let (mut folders, mut links, mut are_all) = (vec![self.top.clone()], Vec::new(), true);
        while let Some(folder) = folders.pop() {
            let ways = if_present(ways_on(&folder))?;
            are_all &= ways.is_some();
            for (path, kind) in ways.into_iter().flatten() {
                if kind.is_dir() { folders.push(path) } else { links.push(path) }
            }
        }
        Ok((links, are_all))
    }

    /// Whether a path leads to an exit, or to a folder from which a longer path could.
    fn can_be_reached_from(&mut self, path: &Path, reserved: &Reserved) -> io::Result<bool> {
        let (mut paths, mut searched) = (vec![path.to_owned()], HashSet::new());
        while let Some(path) = paths.pop() {
            let Some(end) = self.resolve_within(&path, reserved)? else { return Ok(true) };
            let is_folder = if_present(fs::metadata(&end))?.is_some_and(|it| it.is_dir());
            if !is_folder || self.closed.contains(&end) || !searched.insert(end.clone()) {
                continue;
            }
            match if_present(ways_on(&end))? {
                Some(ways) if !reserved.has_a_name_in(&end)? => paths.extend(ways.into_iter().map(|it| it.0)),
                _ => return Ok(true),
            }
        }
        self.closed.extend(searched);
        Ok(false)
    }

    fn resolve_within(&self, path: &Path, reserved: &Reserved) -> io::Result<Option<PathBuf>> {
        let Trace { end, links, .. } = Trace::of(path)?;
        for path in links.iter().chain([&end]) {
            let below_top = path.ancestors().take_while(|&it| it != self.top);
            if !path.starts_with(&self.top) || reserved.contains_any(below_top)? {
                return Ok(None);
            }
        }
        Ok(Some(end))
    }
}

/// The folders and links in a folder.
fn ways_on(folder: &Path) -> io::Result<Vec<(PathBuf, fs::FileType)>> {
    let way = |entry: fs::DirEntry| {
        let kind = entry.file_type()?;
        Ok((kind.is_dir() || kind.is_symlink()).then(|| (entry.path(), kind)))
    };
    fs::read_dir(folder)?.filter_map(|entry| entry.and_then(way).transpose()).collect()
}

/// How often a target climbs at its start. `None` if it climbs later too.
fn leading_climbs(target: &Path) -> Option<usize> {
    let steps = || target.components().filter(|&step| step != Component::CurDir);
    let climbs = steps().take_while(|&step| step == Component::ParentDir).count();
    steps().skip(climbs).all(|step| step != Component::ParentDir).then_some(climbs)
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
    (leading_climbs(&target)? <= depth && target.is_relative() && !target.as_os_str().is_empty())
        .then_some(target)
}
