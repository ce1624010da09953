//! A vCPU: its [`LineHolder`], a cache of one set, and perhaps the whole page, if it is the first on its node.

use std::cell::RefCell;

use spanvm_coherence::{HolderId, LineHolder, LineHolderAction, Ways};
use spanvm_units::{Access, LineNumber, Rights, VcpuId, Words};

use super::home::{self, Home};
use super::{Event, Keep, LINES, Latest, Message, Role, Sent, index_of, number_of};
use crate::search::{Flaw, require};

#[derive(Clone, Hash)]
pub(super) struct Node {
    number: usize,
    pub id: HolderId,
    holder: LineHolder,
    set: Set,
    /// The line that the vCPU has found, and has yet to use.
    found: Option<(usize, Access)>,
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
    is_requested: bool,
    is_latest: Latest,
    is_written: bool,
}

/// A [`Set`] as a holder sees it. It asserts what the real cache does.
struct Cache(RefCell<Set>);

type Out<'a> = &'a mut dyn FnMut(LineHolderAction<Latest>);

impl Node {
    pub fn new(number: usize, &Role { ways, joins, page, .. }: &Role) -> Self {
        assert!(joins.is_none() || page.is_empty(), "a node's first vCPU stands for its whole pages");
        let id = HolderId(home::id(joins.unwrap_or(number)), VcpuId(number as u16));
        let (holder, found, page, awaits_page) = Default::default();
        Self { number, id, holder, set: Set { ways, by_line: [None; LINES] }, found, page, awaits_page }
    }

    pub fn events(&self, role: &Role) -> Vec<Event> {
        let (page, mut events) = (self.page.map(|(access, _)| access), Vec::new());
        let mut allow = |is_possible: bool, event| events.extend(is_possible.then_some(event));
        for &line in role.lines {
            let held = self.set.access(line);
            allow(self.found.is_none() && held.is_some(), Event::Find(line, Access::Read));
            allow(self.found.is_none() && held == Some(Access::Write), Event::Find(line, Access::Write));
            for &need in role.needs {
                allow(self.found.is_none() && held.max(page) < Some(need.access()), Event::Miss(line, need));
            }
            allow(self.found.is_none() && held.is_some(), Event::Evict(line));
        }
        allow(self.found.is_some(), Event::Use);
        let is_stopped = role.has_epochs && self.found.is_none();
        allow(is_stopped && self.set.by_line.iter().flatten().any(|way| way.is_written), Event::Cut);
        allow(is_stopped && self.holder.holds_any(), Event::Move);
        role.page
            .iter()
            .for_each(|&access| allow(!self.awaits_page && page < Some(access), Event::MissPage(access)));
        allow(page == Some(Access::Write), Event::StoreToPage(0));
        allow(page.is_some() && !self.awaits_page, Event::EvictPage);
        events
    }

    pub fn is_running(&self) -> bool {
        self.found.is_some()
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
                self.change(sent, |holder, ways, mut out| {
                    holder.handle_miss(number_of(line), need, Words::ALL, ways, &mut out)
                });
                let has_line = self.set.access(line) >= Some(need.access());
                require(has_line || self.holder.is_waiting(), "a miss leads to nothing")?;
            }
            Event::Evict(line) => self.evict(line, sent),
            Event::Cut => self.write_back(sent),
            Event::Move => (0..LINES).for_each(|line| self.evict(line, sent)),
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
                self.change(sent, |holder, ways, _| {
                    holder.handle_grant(number_of(line), access.into(), &latest, ways)
                })
                .map_err(|refused| refused.to_string())?;
                require(self.set.way(line).is_latest, "a line is granted with an old value")
            }
            Message::Recall(line) => {
                self.change(sent, |holder, ways, mut out| {
                    holder.handle_recall(number_of(line), Words::NONE, ways, &mut out)
                });
                Ok(())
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

    pub fn holds_line(&self) -> bool {
        self.holder.holds_any()
    }

    pub fn holds_page(&self) -> bool {
        self.page.is_some()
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
        require(!self.holder.is_waiting() && !self.awaits_page, "a vCPU waits for ever")?;
        require(self.set.by_line.iter().flatten().all(|way| !way.is_requested), "a line stays requested")?;
        require(
            self.holder.holds_any() == self.set.by_line.iter().any(Option::is_some),
            "the holder has lost count",
        )?;
        require(self.set.by_line.iter().flatten().all(|way| way.access.is_some()), "a way is never freed")?;
        let held = (self.page.map(|(access, _)| access), std::array::from_fn(|line| self.set.access(line)));
        require(home.belief(self.id) == held, "the home is mistaken")
    }

    fn evict(&mut self, line: usize, sent: &mut Sent) {
        self.change(sent, |holder, ways, mut out| holder.evict(number_of(line), ways, &mut out));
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
    fn change<R>(&mut self, sent: &mut Sent, event: impl FnOnce(&mut LineHolder, &Cache, Out) -> R) -> R {
        let cache = Cache(self.set.into());
        let result = event(&mut self.holder, &cache, &mut |action| {
            let message = match action {
                LineHolderAction::Request(line, need, _) => Message::Request(index_of(line), need),
                LineHolderAction::Release(line, _, bytes) => Message::Release(index_of(line), bytes),
            };
            sent.push((self.number, message));
        });
        self.set = cache.0.into_inner();
        result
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

    fn standing(&self, line: LineNumber) -> (Rights, bool) {
        let way = self.0.borrow().by_line[index_of(line)].unwrap_or_default();
        (way.access.map(Rights::from).unwrap_or_default(), way.is_requested)
    }

    fn reserve(&self, line: LineNumber) -> Result<(), Option<LineNumber>> {
        let set = &mut *self.0.borrow_mut();
        if set.by_line[index_of(line)].is_none() && set.by_line.iter().flatten().count() == set.ways {
            return Err(set
                .by_line
                .iter()
                .position(|way| way.is_some_and(|way| !way.is_requested))
                .map(number_of));
        }
        set.by_line[index_of(line)].get_or_insert_default().is_requested = true;
        Ok(())
    }

    fn grant(&self, line: LineNumber, rights: Rights, &latest: &Latest) {
        let set = &mut *self.0.borrow_mut();
        let way = set.way(index_of(line));
        if way.access.is_none() {
            way.is_latest = latest;
        }
        (way.access, way.is_requested) = (way.access.max(super::whole(rights)), false);
    }

    fn cut_down(&self, line: LineNumber, _: Words) -> Option<Latest> {
        let place = &mut self.0.borrow_mut().by_line[index_of(line)];
        let way = place.expect("the line has a way");
        *place = way.is_requested.then_some(Way { is_requested: true, ..Way::default() });
        way.is_written.then_some(way.is_latest)
    }
}
