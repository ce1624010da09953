//! A node with one vCPU: its [`LineHolder`], a cache of one set, and perhaps the whole page.

use std::cell::RefCell;

use spanvm_coherence::{LineHolder, LineHolderAction, Waiter, Ways};
use spanvm_units::{Access, LineNumber};

use super::home::Home;
use super::{Event, Keep, LINES, Latest, Message, Role, Sent, index_of, number_of};
use crate::printed::Printed;
use crate::search::{Flaw, hash_of, require};

#[derive(Clone, Hash)]
pub(super) struct Node {
    number: usize,
    holder: Printed<LineHolder>,
    set: Set,
    /// Whether each line awaits a grace period.
    is_leaving: [bool; LINES],
    /// The line that the vCPU has found, and has yet to use.
    found: Option<(usize, Access)>,
    /// How many times the vCPU is still to be woken.
    awaited: usize,
    page: Option<(Access, [Latest; LINES])>,
    awaits_page: bool,
}

#[derive(Clone, Copy, Hash)]
struct Set {
    ways: usize,
    by_line: [Option<Way>; LINES],
}

#[derive(Clone, Copy, Default, Hash)]
struct Way {
    access: Keep,
    is_latest: Latest,
    is_written: bool,
}

/// A [`Set`] as a holder sees it. It asserts what the real cache does.
struct Cache(RefCell<Set>);

type Actions = Vec<LineHolderAction<Latest>>;

impl Node {
    pub fn new(number: usize, ways: usize) -> Self {
        let (is_leaving, found, awaited, page, awaits_page) = Default::default();
        let (holder, set) = (Printed::new(LineHolder::default()), Set { ways, by_line: [None; LINES] });
        Self { number, holder, set, is_leaving, found, awaited, page, awaits_page }
    }

    pub fn events(&self, role: &Role, keeps_grace: bool) -> Vec<Event> {
        let (page, mut events) = (self.page.map(|(access, _)| access), Vec::new());
        let mut allow = |is_possible: bool, event| events.extend(is_possible.then_some(event));
        for &line in role.lines {
            let held = self.set.access(line);
            allow(self.found.is_none() && held.is_some(), Event::Find(line, Access::Read));
            allow(self.found.is_none() && held == Some(Access::Write), Event::Find(line, Access::Write));
            for &need in role.needs {
                allow(self.found.is_none() && held.max(page) < Some(need.access()), Event::Miss(line, need));
            }
            allow(held.is_some(), Event::Evict(line));
            let is_in_use = self.found.is_some_and(|(found, _)| found == line);
            allow(self.is_leaving[line] && !(is_in_use && keeps_grace), Event::EndGrace(line));
        }
        allow(self.found.is_some(), Event::Use);
        allow(self.holder.0.lacks_ways() && self.gains_by_retry(), Event::Retry);
        let is_stopped = role.has_epochs && self.found.is_none() && !self.is_leaving.contains(&true);
        allow(is_stopped && self.set.by_line.iter().flatten().any(|way| way.is_written), Event::Cut);
        allow(is_stopped && self.awaited > 0, Event::Move);
        role.page
            .iter()
            .for_each(|&access| allow(!self.awaits_page && page < Some(access), Event::MissPage(access)));
        allow(page == Some(Access::Write), Event::StoreToPage(0));
        allow(page.is_some() && !self.awaits_page, Event::EvictPage);
        events
    }

    /// Returns the line that it has written, if it has.
    pub fn handle_event(&mut self, event: Event, sent: &mut Sent) -> Result<Option<usize>, Flaw> {
        match event {
            Event::Find(line, access) => {
                self.set.way(line).is_written |= access == Access::Write;
                self.found = Some((line, access));
            }
            Event::Use => {
                let (line, access) = self.found.take().expect("it has found a line");
                require(self.set.by_line[line].is_some_and(|way| way.is_latest), "a vCPU uses an old value")?;
                return Ok((access == Access::Write).then_some(line));
            }
            Event::Miss(line, need) => {
                // The holder only notes a miss, so no wake can come before it is counted.
                let must_wait = self.change(sent, |holder, ways, out| {
                    holder.handle_miss(number_of(line), need, Waiter(0), ways, out)
                })?;
                self.awaited += usize::from(must_wait);
            }
            Event::Evict(line) => {
                self.change(sent, |holder, ways, out| holder.evict(number_of(line), ways, out))?
            }
            Event::EndGrace(line) => {
                self.is_leaving[line] = false;
                self.change(sent, |holder, ways, out| holder.handle_grace(number_of(line), ways, out))?
            }
            Event::Retry => self.change(sent, |holder, ways, out| holder.retry(ways, out))?,
            Event::Cut => self.write_back(sent),
            Event::Move => {
                self.holder.change(LineHolder::forget_waiters);
                self.awaited = 0;
            }
            Event::MissPage(access) => {
                self.awaits_page = true;
                sent.push((self.number, Message::PageRequest(access)));
            }
            Event::StoreToPage(line) => return Ok(Some(line)),
            Event::EvictPage => self.release_page(None, sent),
        }
        Ok(None)
    }

    pub fn handle_message(&mut self, message: Message, sent: &mut Sent) -> Result<(), Flaw> {
        match message {
            Message::Grant(line, access, latest) => {
                let grant = |holder: &mut LineHolder, ways: &_, out: &mut _| {
                    holder.handle_grant(number_of(line), access, &latest, ways, out)
                };
                self.change(sent, grant)?.map_err(|refused| refused.to_string())?;
                require(self.set.way(line).is_latest, "a line is granted with an old value")
            }
            Message::Recall(line) => {
                self.change(sent, |holder, ways, out| holder.handle_recall(number_of(line), ways, out))
            }
            Message::PageGrant(access, lines) => {
                let lines = lines.or(self.page.map(|(_, lines)| lines)).ok_or("an upgrade finds no copy")?;
                (self.page, self.awaits_page) = (Some((access, lines)), false);
                require(!lines.contains(&false), "the page is granted with an old value")
            }
            Message::PageRecall(keep) => {
                self.release_page(keep, sent);
                Ok(())
            }
            _ => unreachable!("that is for the home"),
        }
    }

    /// By the page, and by the line. A right that the vCPU is about to use counts, though it may have been revoked.
    pub fn rights_to(&self, line: usize) -> impl Iterator<Item = Access> {
        let in_use = self.found.filter(|&(found, _)| found == line).map(|(_, access)| access);
        self.set.access(line).max(in_use).into_iter().chain(self.page.map(|(access, _)| access))
    }

    /// Whether a cut would send a line home.
    pub fn has_written(&self, line: usize) -> bool {
        self.set.by_line[line].is_some_and(|way| way.is_written)
            || matches!(self.page, Some((Access::Write, _)))
    }

    pub fn outdate(&mut self, line: usize) {
        self.set.by_line[line].iter_mut().for_each(|way| way.is_latest = false);
        self.page.iter_mut().for_each(|(_, lines)| lines[line] = false);
    }

    /// Judges it once nothing is left to finish.
    pub fn check_at_rest(&self, home: &Home) -> Result<(), Flaw> {
        require(self.awaited == 0 && !self.awaits_page, "a vCPU waits for ever")?;
        require(*self.holder.0 == LineHolder::default(), "a line stays busy")?;
        require(self.set.by_line.iter().flatten().all(|way| way.access.is_some()), "a way is never freed")?;
        let held = (self.page.map(|(access, _)| access), std::array::from_fn(|line| self.set.access(line)));
        require(home.belief(self.number) == held, "the home is mistaken")
    }

    /// A retry that changes nothing must not hide a deadlock.
    fn gains_by_retry(&self) -> bool {
        let mut after = self.clone();
        after.handle_event(Event::Retry, &mut Sent::new()).is_err() || hash_of(&after) != hash_of(self)
    }

    fn write_back(&mut self, sent: &mut Sent) {
        for (line, way) in self.set.by_line.iter_mut().enumerate() {
            if let Some(way) = way.as_mut().filter(|way| way.is_written) {
                way.is_written = false;
                sent.push((self.number, Message::WriteBack(line, way.is_latest)));
            }
        }
    }

    fn release_page(&mut self, keep: Keep, sent: &mut Sent) {
        if let Some((access, lines)) = self.page.filter(|&(access, _)| Some(access) > keep) {
            self.page = keep.map(|keep| (keep, lines));
            sent.push((self.number, Message::PageRelease(keep, (access == Access::Write).then_some(lines))));
        }
    }

    /// Changes the holder, and does all that it asks.
    fn change<R>(
        &mut self,
        sent: &mut Sent,
        event: impl FnOnce(&mut LineHolder, &Cache, &mut Actions) -> R,
    ) -> Result<R, Flaw> {
        let (mut holder, cache, mut actions) =
            (LineHolder::clone(&self.holder.0), Cache(self.set.into()), Vec::new());
        let result = event(&mut holder, &cache, &mut actions);
        while !actions.is_empty() {
            match actions.remove(0) {
                LineHolderAction::Request(line, need) => {
                    sent.push((self.number, Message::Request(index_of(line), need)))
                }
                LineHolderAction::Release(line, bytes) => {
                    sent.push((self.number, Message::Release(index_of(line), bytes)))
                }
                LineHolderAction::AwaitGrace(line) => require(
                    !std::mem::replace(&mut self.is_leaving[index_of(line)], true),
                    "a line leaves twice",
                )?,
                LineHolderAction::Displace(line) => holder.evict(line, &cache, &mut actions),
                LineHolderAction::Wake(_) => {
                    self.awaited = self.awaited.checked_sub(1).ok_or("nobody waits")?
                }
            }
        }
        (self.holder, self.set) = (Printed::new(holder), cache.0.into_inner());
        Ok(result)
    }
}

impl Set {
    fn access(&self, line: usize) -> Keep {
        self.by_line[line]?.access
    }

    fn way(&mut self, line: usize) -> &mut Way {
        self.by_line[line].as_mut().expect("the line has a way")
    }
}

impl Ways for Cache {
    type Bytes = Latest;

    fn access(&self, line: LineNumber) -> Keep {
        self.0.borrow().access(index_of(line))
    }

    fn reserve(&self, line: LineNumber) -> Result<(), Option<LineNumber>> {
        let set = &mut *self.0.borrow_mut();
        assert!(set.by_line[index_of(line)].is_none(), "the line has a way already");
        if set.by_line.iter().flatten().count() == set.ways {
            return Err((0..LINES).find(|&other| set.access(other).is_some()).map(number_of));
        }
        set.by_line[index_of(line)] = Some(Way::default());
        Ok(())
    }

    fn grant(&self, line: LineNumber, access: Access, &latest: &Latest) {
        let set = &mut *self.0.borrow_mut();
        let way = set.way(index_of(line));
        if way.access.is_none() {
            way.is_latest = latest;
        }
        way.access = way.access.max(Some(access));
    }

    fn revoke(&self, line: LineNumber) -> bool {
        self.0.borrow_mut().by_line[index_of(line)].as_mut().and_then(|way| way.access.take()).is_some()
    }

    fn take_written(&self, line: LineNumber) -> Option<Latest> {
        let way = std::mem::take(self.0.borrow_mut().way(index_of(line)));
        assert!(way.access.is_none(), "the line is in use");
        way.is_written.then_some(way.is_latest)
    }

    fn free(&self, line: LineNumber) {
        let way = self.0.borrow_mut().by_line[index_of(line)].take();
        assert!(way.is_some_and(|way| way.access.is_none()), "the line is in use");
    }
}
