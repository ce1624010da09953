//! An exhaustive search of the proof that a copy is the newest: every short history, with any folders missing or put back.
//!
//! A proven copy must have every confirmed write. The only excuse is a *twin*: a loss of power earlier in the same history,
//! or in one with no write since the backup, which leaves the very same files, and after which the disk must be given.

mod history;

use std::collections::BTreeMap;
use std::process::Command;

use history::{Copy, Event, Folder, Moment};
use spanvm_disk::{Evidence, FlushNumber, Holdings};
use spanvm_units::{NodeId, REPLICAS, ViewId};

const LACKS_WRITES: &str = "a copy that lacks confirmed writes was taken";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Kept,
    Missing,
    PutBack,
}

/// What a recovery is shown.
#[derive(Debug)]
struct Recovery<'a> {
    fates: &'a [Fate],
    /// The moment of the backup.
    backup: usize,
    /// Whether the user names the backup's folders, beside which the run's own are heard.
    names_backup: bool,
}

impl Recovery<'_> {
    /// The named folders and the others, if the power fails at the end of a history.
    fn folders<'h>(&self, history: &'h [Moment]) -> [Vec<(NodeId, &'h Folder)>; 2] {
        let (now, backup) = (&history[history.len() - 1], &history[self.backup.min(history.len() - 1)]);
        let own = self.fates.iter().enumerate().filter_map(|(at, fate)| match fate {
            Fate::Kept => Some((NodeId(at as u32), now.folders.get(at)?)),
            Fate::PutBack => Some((NodeId(at as u32), backup.folders.get(at)?)),
            Fate::Missing => None,
        });
        match self.names_backup {
            true => [(0..).map(NodeId).zip(&backup.folders).collect(), own.collect()],
            false => [own.collect(), Vec::new()],
        }
    }

    /// How many writes each proven copy has, the best first.
    fn proven(&self, history: &[Moment]) -> Vec<u32> {
        let ([named, others], mut all) = (self.folders(history), Holdings::default());
        let named_copies = named.iter().filter(|(_, it)| it.copy.is_some()).count();
        if named_copies == 0 {
            return Vec::new();
        }
        named.iter().chain(&others).for_each(|(node, folder)| all.add(folder.holdings(*node)));
        let copies = Vec::from_iter(named.iter().chain(&others).filter_map(|(_, it)| it.copy));
        let evidence = Evidence { named_copies: Some(named_copies), ..Evidence::default() };
        evidence.newest_copies(&all).unwrap_or_default().iter().map(|&at| copies[at].writes).collect()
    }

    /// The disk must be given without any one member's folder, and from those of all replicas.
    fn has_twin(&self, history: &[Moment], among: &[Moment], writes: u32) -> bool {
        (1..=among.len()).any(|length| {
            let Moment { view, writes: confirmed, .. } = &among[length - 1];
            let is_missing =
                |node: NodeId| self.fates[node.0 as usize] == Fate::Missing && !self.names_backup;
            let must_be_given = view.members.iter().filter(|&&it| is_missing(it)).count() <= 1
                || !view.replicas.iter().any(|it| is_missing(it.node));
            must_be_given && writes >= *confirmed && self.folders(&among[..length]) == self.folders(history)
        })
    }

    /// The history in which the guest wrote nothing after the backup.
    fn without_later_writes(&self, history: &[Moment], events: &[Event]) -> Vec<Moment> {
        let mut quiet = history[..=self.backup].to_vec();
        let is_backup_used = self.names_backup || self.fates.contains(&Fate::PutBack);
        for &event in
            events.iter().skip(self.backup).filter(|it| is_backup_used && !matches!(it, Event::Write))
        {
            quiet.extend(quiet[quiet.len() - 1].after(event));
        }
        quiet
    }

    /// A later choice is read only if the best is damaged. Two folders that are put back then look like a change that was cut short.
    fn check(&self, history: &[Moment], events: &[Event]) {
        let put_back = self.fates.iter().filter(|&&it| it == Fate::PutBack).count();
        let choices = if put_back + usize::from(self.names_backup) > 1 { 1 } else { usize::MAX };
        for writes in self.proven(history).into_iter().take(choices) {
            let is_whole = writes >= history[history.len() - 1].writes;
            let is_excused = || {
                self.has_twin(history, history, writes)
                    || self.has_twin(history, &self.without_later_writes(history, events), writes)
            };
            assert!(is_whole || is_excused(), "{LACKS_WRITES}: {events:?}, {self:?}");
        }
    }
}

/// Every list of so many of these.
fn lists<T: Clone>(items: &[T], length: usize) -> Vec<Vec<T>> {
    let extend =
        |list: &Vec<T>| Vec::from_iter(items.iter().map(|it| [list, std::slice::from_ref(it)].concat()));
    (0..length).fold(vec![Vec::new()], |lists, _| lists.iter().flat_map(extend).collect())
}

/// Visits every history of up to `depth` events.
fn search(members: u32, depth: usize, visit: impl Fn(&[Moment], &[Event])) {
    let boot = Moment::boot(members);
    let mut open = vec![(vec![boot.after(Event::Write).unwrap()], Vec::new())];
    while let Some((history, events)) = open.pop() {
        visit(&history, &events);
        let now = &history[history.len() - 1];
        for event in now.events().into_iter().filter(|_| events.len() < depth) {
            open.extend(
                now.after(event)
                    .map(|next| ([&history[..], &[next]].concat(), [&events[..], &[event]].concat())),
            );
        }
    }
}

/// Each history ends with one more confirmed write.
fn search_for_lost_writes(members: u32, depth: usize, fates: &[Fate]) {
    let all_fates = Vec::from_iter((0..=members as usize + depth).map(|folders| lists(fates, folders)));
    let has_backup = fates.contains(&Fate::PutBack);
    search(members, depth, |history, events| {
        let mut history = history.to_vec();
        history.extend(history[history.len() - 1].after(Event::Fill));
        let Some(last) = history[history.len() - 1].after(Event::Write) else { return };
        let (all_fates, backups) =
            (&all_fates[last.folders.len()], if has_backup { history.len() } else { 1 });
        history.push(last);
        for (fates, backup) in all_fates.iter().flat_map(|it| (0..backups).map(move |backup| (it, backup))) {
            Recovery { fates, backup, names_backup: false }.check(&history, events);
            if has_backup {
                Recovery { fates, backup, names_backup: true }.check(&history, events);
            }
        }
    });
}

#[test]
fn no_old_copy_is_proven_whichever_folders_are_missing() {
    for (members, depth) in [(3, 5), (4, 4), (5, 4), (6, 3)] {
        search_for_lost_writes(members, depth, &[Fate::Kept, Fate::Missing]);
    }
}

#[test]
fn no_old_copy_is_proven_whichever_folders_are_put_back() {
    for (members, depth) in [(3, 3), (4, 3), (5, 2), (6, 2)] {
        search_for_lost_writes(members, depth, &[Fate::Kept, Fate::Missing, Fate::PutBack]);
    }
}

#[test]
fn disk_is_given_after_a_loss_of_power_whatever_befalls_one_folder() {
    let check = |history: &[Moment], events: &[Event]| {
        let now = &history[history.len() - 1];
        let sealed = now.sealed();
        if sealed.len() < REPLICAS || !now.failed.is_empty() {
            return;
        }
        for reaches in lists(&[false, true], sealed.len()) {
            let reached = Vec::from_iter(sealed.iter().zip(reaches).filter(|it| it.1).map(|it| *it.0));
            let history = [history, &[now.in_mid_write(&reached)]].concat();
            for (at, fate) in (0..now.folders.len()).flat_map(|at| [(at, Fate::Missing), (at, Fate::PutBack)])
            {
                let mut fates = vec![Fate::Kept; now.folders.len()];
                fates[at] = fate;
                let proven = Recovery { fates: &fates, backup: 0, names_backup: false }.proven(&history);
                assert!(proven.iter().min() >= Some(&now.writes), "{events:?}, {reached:?}, {fates:?}");
            }
        }
    };
    (3..=6).for_each(|members| search(members, 3, check));
}

/// One node's folder, as it was at any moment, is copied over itself as it was at any other.
#[test]
fn no_old_copy_is_adopted_whichever_folders_are_merged() {
    for steps in lists(&["write", "suspend", "refill"], 6) {
        let (mut node, mut copy, mut view) = (NodeId(0), Copy::default(), ViewId(1));
        let (mut moments, mut shares) = (vec![(node, copy)], Vec::new());
        for &step in &steps {
            match step {
                "write" => copy.writes += 1,
                "refill" => (view, copy.born) = (view.next(), view.next()),
                _ => {
                    shares.push((node, copy));
                    (node, view, copy.born) = (NodeId(node.0 + 1), view.next(), ViewId(0));
                }
            }
            if step != "suspend" {
                copy.stamp.synced = FlushNumber { view, count: copy.writes.into() };
            }
            moments.push((node, copy));
        }
        for merged in lists(&moments, 2) {
            let files = BTreeMap::from_iter(merged.iter().map(|&(node, copy)| ((node, copy.born), copy)));
            let copies = files.iter().map(|(&(node, _), copy)| copy.sealed(node)).collect();
            let folder = Holdings { copies, ..Holdings::default() };
            for &(writer, saved) in &shares {
                match folder.copy_of_share(writer, saved.stamp.synced) {
                    Some(it) => assert!(
                        files[&(it.seal.node, it.seal.born)].writes >= saved.writes,
                        "{LACKS_WRITES}: {steps:?}"
                    ),
                    None => {
                        assert!(merged[1] != (writer, saved), "the share's own copy was refused: {steps:?}")
                    }
                }
            }
        }
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has planted bugs")]
fn planted_bugs_are_caught() {
    for (bug, test) in [
        ("half-are-proof", "are_missing"),
        ("named-copy-wins", "are_put_back"),
        ("any-copy-is-adopted", "are_merged"),
    ] {
        let output = Command::new(std::env::current_exe().unwrap())
            .args([test, "--nocapture"])
            .env("SPANVM_PLANT", bug)
            .output()
            .unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(LACKS_WRITES), "{bug} was not caught");
    }
}
