//! Holds the nodes' own records of their rights to pages, cache lines and words against each other.
//!
//! With `SPANVM_AUDIT=1` a node logs each gain before it uses the page and each loss after its last use, by a clock
//! that all processes of a machine share. The end of a view ends its rights. Within a view:
//! - while a node may write a byte, there is no other right to it, whether by its page, its cache line or its word;
//! - whoever gains a page, a cache line or a word finds what its last writers left;
//! - only members gain pages, and no node goes back to an older view. So one that was dropped gains nothing newer.
//!
//! A node that is killed loses the end of its log, so its silence after its last line proves nothing. But logs that say
//! nothing prove nothing either: a member that ran vCPUs must have one, and one that says it missed must have logged a gain.
//! Nor does a log with a whole line that cannot be read.

use std::path::Path;
use std::{fs, io};

use rustc_hash::FxHashMap;

use super::content::{Content, Part};
use super::operation::statuses;
use super::{Evidence, Ruling};
use crate::history::Event;

/// What a node may do with a part of a page.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Right {
    None,
    Read,
    Write,
}

/// One line of a log.
#[derive(Debug, Clone, Copy)]
pub(super) struct Change {
    at_ns: u64,
    view: u64,
    page: u64,
    part: Part,
    /// The vCPU that holds a cache line or a word. A page is held by all of a node's.
    vcpu: Option<u16>,
    right: Right,
    crc: u32,
}

impl Change {
    fn parse(line: &str) -> Option<Self> {
        let [at_ns, view, epoch, place, right, crc] = line.split(' ').collect::<Vec<_>>()[..] else {
            return None;
        };
        epoch.parse::<u64>().ok()?;
        let place: Vec<u64> = place.split('.').map(|number| number.parse().ok()).collect::<Option<_>>()?;
        let part = match place[1..] {
            [] => Part::Page,
            [line] | [line, _] => Part::line(line)?,
            [line, _, word] => Part::word(line, word)?,
            _ => return None,
        };
        let right = match right {
            "none" => Right::None,
            "read" => Right::Read,
            "write" => Right::Write,
            _ => return None,
        };
        Some(Self {
            at_ns: at_ns.parse().ok()?,
            view: view.parse().ok()?,
            page: place[0],
            part,
            vcpu: place.get(2).map(|&vcpu| vcpu.try_into()).transpose().ok()?,
            right,
            crc: u32::from_str_radix(crc, 16).ok()?,
        })
    }

    fn place(&self) -> String {
        match self.part {
            Part::Page => format!("page {}", self.page),
            Part::Line(line) => format!("line {line} of page {}", self.page),
            Part::Word(line, word) => format!("word {word} of line {line} of page {}", self.page),
        }
    }
}

/// One member's `audit-ID.log`.
#[derive(Debug, Clone)]
pub struct Log {
    node: u64,
    pub(super) changes: Vec<Change>,
    /// The first whole line that is no change.
    garbled: Option<String>,
}

impl Log {
    /// Reads all but a last line that is not whole, which is what a kill leaves.
    pub fn parse(node: u64, text: &str) -> Self {
        let lines = text.split_inclusive('\n').map_while(|line| line.strip_suffix('\n'));
        let (mut changes, mut garbled) = (Vec::new(), None);
        for line in lines {
            match Change::parse(line) {
                Some(change) => changes.push(change),
                None => garbled = garbled.or_else(|| Some(line.into())),
            }
        }
        changes.sort_by_key(|change| change.at_ns);
        Self { node, changes, garbled }
    }

    fn end_ns(&self) -> u64 {
        self.changes.last().map_or(0, |change| change.at_ns)
    }
}

/// The logs in all folders of a run.
pub fn read_all(run: &Path) -> io::Result<Vec<Log>> {
    let mut logs = Vec::new();
    for folder in fs::read_dir(run)?.flatten().filter_map(|entry| fs::read_dir(entry.path()).ok()) {
        for file in folder.flatten() {
            let name = file.file_name().into_string().unwrap_or_default();
            if let Some(node) =
                name.strip_prefix("audit-").and_then(|it| it.strip_suffix(".log")?.parse().ok())
            {
                logs.push(Log::parse(node, &String::from_utf8_lossy(&fs::read(file.path())?)));
            }
        }
    }
    Ok(logs)
}

pub(super) fn pages_have_one_writer(evidence: &Evidence) -> Ruling {
    logs_can_be_read(evidence)?;
    members_keep_logs(evidence)?;
    only_members_gain_pages(evidence)?;
    let logs = evidence.audits;
    let mut changes: Vec<_> =
        logs.iter().flat_map(|log| log.changes.iter().map(move |it| (it, log))).collect();
    changes.sort_by_key(|(change, _)| (change.view, change.page, change.at_ns));
    for view in changes.chunk_by(|(a, _), (b, _)| a.view == b.view) {
        let complete_until_ns = view.iter().map(|(_, log)| log.end_ns()).min().unwrap_or_default();
        view.chunk_by(|(a, _), (b, _)| a.page == b.page)
            .try_for_each(|page| check_page(page, complete_until_ns))?;
    }
    Ok(())
}

/// `changes` are those of one page in one view. Every log of that view is whole up to `complete_until_ns`.
fn check_page(changes: &[(&Change, &Log)], complete_until_ns: u64) -> Ruling {
    let mut holders = Vec::<(&Change, &Log)>::new();
    let mut content = Content::default();
    for &(change, log) in changes {
        let Change { at_ns, view, part, vcpu, right, crc, .. } = *change;
        let held = holders
            .iter()
            .position(|(theirs, holder)| (holder.node, theirs.part, theirs.vcpu) == (log.node, part, vcpu))
            .map_or(Right::None, |at| holders.swap_remove(at).0.right);
        let what = || {
            format!("in view {view} at {at_ns} ns, node {} logs {right:?} for {}", log.node, change.place())
        };
        let conflicts = |(theirs, holder): &&(&Change, &Log)| {
            part.overlaps(theirs.part) && right.max(theirs.right) == Right::Write && holder.end_ns() > at_ns
        };
        if right > held
            && let Some((theirs, holder)) = holders.iter().find(conflicts)
        {
            return Err(format!(
                "{} while node {} has {:?} for {}",
                what(),
                holder.node,
                theirs.right,
                theirs.place()
            ));
        }
        let must_be_latest = held != Right::Write && right != Right::None && at_ns <= complete_until_ns;
        if let Some(latest) = content.crc_of(part).filter(|&latest| must_be_latest && latest != crc) {
            return Err(format!("{} with checksum {crc:x}, but its last writer left {latest:x}", what()));
        }
        if right != Right::None || held == Right::Write {
            content.learn(part, crc);
        }
        if right != Right::None {
            holders.push((change, log));
        }
    }
    Ok(())
}

fn logs_can_be_read(evidence: &Evidence) -> Ruling {
    match evidence.audits.iter().find_map(|log| Some((log.node, log.garbled.as_ref()?))) {
        Some((node, line)) => {
            Err(format!("the audit log of node {node} has a line that cannot be read: {line:?}"))
        }
        None => Ok(()),
    }
}

fn members_keep_logs(evidence: &Evidence) -> Ruling {
    let has_gained = |log: &Log, right| log.changes.iter().any(|change| change.right >= right);
    for member in statuses(evidence.entries).flat_map(|status| &status.nodes) {
        let count =
            |name| member.dials.as_ref().and_then(|dials| dials.counts.get(name)).copied().unwrap_or(0);
        let (id, misses) = (member.id, count("misses"));
        match evidence.audits.iter().find(|log| log.node == id) {
            None if count("instructions") > 0 => {
                return Err(format!("node {id} ran vCPUs, and has no audit log"));
            }
            Some(log) if misses > 0 && !has_gained(log, Right::Read) => {
                return Err(format!("node {id} missed {misses} times, and its audit log has no gain"));
            }
            _ => {}
        }
    }
    let has_booted = evidence.entries.iter().any(|entry| entry.event == Event::Booted);
    if has_booted && !evidence.audits.iter().any(|log| has_gained(log, Right::Write)) {
        return Err("the guest booted, and no audit log has a write".into());
    }
    Ok(())
}

fn only_members_gain_pages(evidence: &Evidence) -> Ruling {
    let mut views = FxHashMap::default();
    for entry in evidence.entries {
        if let Event::Status(status) = &entry.event
            && !status.nodes.is_empty()
        {
            views.insert(status.view, &status.nodes);
        }
    }
    for Log { node, changes, .. } in evidence.audits {
        let mut newest = 0;
        for &Change { view, page, .. } in changes.iter().filter(|change| change.right != Right::None) {
            if view < newest {
                return Err(format!(
                    "node {node} gained page {page} in view {view} after it had entered {newest}"
                ));
            }
            if views.get(&view).is_some_and(|members| members.iter().all(|member| member.id != *node)) {
                return Err(format!(
                    "node {node} gained page {page} in view {view}, of which it is no member"
                ));
            }
            newest = view;
        }
    }
    Ok(())
}
