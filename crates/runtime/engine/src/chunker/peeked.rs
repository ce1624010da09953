//! The lines that a vCPU has peeked at: each as it was seen, as the open chunk has left it, and with its footprint.
//!
//! A line promises nothing, and may be dropped whenever it has no footprint. Most are dropped by the next *sweep*, since they
//! grow ever likelier to be stale, and all together should fit in a host core's cache.

use bytemuck::Zeroable;
use rustc_hash::FxHashMap;
use spanvm_chunks::{LineWords, Proposal, Proposals, Slack};
use spanvm_cpu::assist::HELD_LOCK;
use spanvm_memory::{LineBytes, LineCache, sparse_table};
use spanvm_policy::Conflicts;
use spanvm_units::{Access, Footprint, LineNumber, NodeId, PageNumber, Rights, Use, Words};

/// A line that a second chunk has used stays through so many sweeps.
const REUSED_LINES_SWEEPS: u8 = 6;

const LINES_PER_PROPOSAL: usize = 128;
const PAGE_FILTER_WORDS: usize = 1024;

pub(crate) struct Peeked {
    cache: LineCache,
    /// For each way.
    ages: Box<[Age]>,
    /// The way that is taken next when all are full, unless the open chunk has used it.
    next_victim: usize,
    /// A bit for each hash of a page that may have a line here.
    pages: Box<[u64; PAGE_FILTER_WORDS]>,
    /// What the open chunk has assumed of the counters that it has loaded.
    slacks: FxHashMap<(usize, Words), Slack>,
}

#[derive(Clone, Copy, Zeroable)]
struct Age {
    /// Whether a chunk has committed with it, and through how many more sweeps it stays.
    was_used: bool,
    sweeps_left: u8,
}

impl Peeked {
    pub fn new(lines: usize) -> Self {
        let cache = LineCache::with_footprints(lines).expect("the host has room for a cache of lines");
        Self {
            ages: sparse_table(cache.ways()),
            next_victim: 0,
            cache,
            pages: Box::new([0; _]),
            slacks: FxHashMap::default(),
        }
    }

    pub fn cache(&self) -> &LineCache {
        &self.cache
    }

    /// [Installs](Self::install) many.
    pub fn install_all<'a>(
        &mut self,
        lines: impl Iterator<Item = (LineNumber, &'a LineBytes)> + Clone,
        conflicts: &Conflicts,
    ) {
        lines.clone().for_each(|(line, _)| self.cache.expect_search(line));
        lines.for_each(|(line, bytes)| self.install(line, bytes, conflicts));
    }

    /// Takes a line in, unless the open chunk has used it, or every way.
    #[inline]
    fn install(&mut self, line: LineNumber, bytes: &LineBytes, conflicts: &Conflicts) {
        let way = match self.cache.way_of(line) {
            Some(way) => Some(way).filter(|&way| self.cache.footprint(way).is_none()),
            None => self.cache.add(line).or_else(|| self.evict_for(line)),
        };
        let Some(way) = way else { return };
        add_page(&mut self.pages, line.page());
        conflicts.rights_to(line).inspect(|&rights| self.cache.restrict(way, rights));
        self.cache.frame(way).write(bytes);
        self.ages[way] = Age::zeroed();
    }

    #[cold]
    fn evict_for(&mut self, line: LineNumber) -> Option<usize> {
        let mut ways = (self.next_victim..self.cache.ways()).chain(0..self.next_victim);
        let victim = self.has_room().then(|| ways.find(|&way| self.cache.footprint(way).is_none()))??;
        self.next_victim = victim + 1;
        self.cache.free(victim);
        self.cache.add(line)
    }

    /// Whether a line that is not here would be taken in.
    pub fn has_room(&self) -> bool {
        self.cache.most_footprints() < self.cache.ways()
    }

    /// The words of a line that the open chunk has used.
    pub fn used_words(&self, line: LineNumber) -> Words {
        let footprint = self.cache.way_of(line).and_then(|way| self.cache.footprint(way));
        footprint.map_or(Words::NONE, |Footprint { read, stored, added }| read | stored | added[0] | added[1])
    }

    /// Whether it has used the lines on both sides of one.
    pub fn has_used_neighbours(&self, line: LineNumber) -> bool {
        [-1, 1].iter().all(|&step| !self.used_words(LineNumber(line.0.wrapping_add_signed(step))).is_empty())
    }

    /// How many of a page's lines are here, and have been used by a chunk that committed.
    pub fn committed_lines(&self, page: PageNumber) -> usize {
        let (word, bit) = filter_bit(page);
        let lines = page.lines().take_while(|_| self.pages[word] & bit != 0);
        lines.filter(|&line| self.cache.way_of(line).is_some_and(|way| self.ages[way].was_used)).count()
    }

    /// Drops a page's lines, so that its frame may be used. Says no if the open chunk has used any of them.
    pub fn drop_page(&self, page: PageNumber) -> bool {
        let (word, bit) = filter_bit(page);
        if self.pages[word] & bit == 0 {
            return true;
        }
        let ways = Vec::from_iter(page.lines().filter_map(|line| self.cache.way_of(line)));
        let is_unused = ways.iter().all(|&way| self.cache.footprint(way).is_none());
        ways.into_iter().filter(|_| is_unused).for_each(|way| self.cache.free(way));
        is_unused
    }

    /// Lets the open chunk do more to a line that is here.
    pub fn allow(&self, line: LineNumber, more: Rights) {
        let (way, rights) = (self.cache.way_of(line).expect("the line is here"), self.cache.standing(line).0);
        let (readable, writable) = (rights.readable | more.readable, rights.writable | more.writable);
        self.cache.restrict(way, Rights { readable, writable });
    }

    /// A load from a line that is here has been followed, and has needed its exact value unless there is a slack.
    pub fn note_followed(&mut self, line: LineNumber, words: Words, slack: Option<Slack>) {
        let way = self.cache.way_of(line).expect("the line is here");
        if let Some((least, most)) = slack {
            let known = self.slacks.entry((way, words)).or_insert((least, most));
            *known = (known.0.max(least), known.1.min(most));
        } else {
            self.cache.note(way, Use::Load, words);
            self.allow(line, Rights { readable: words, writable: words });
        }
    }

    /// Whether the open chunk seems to have taken a lock, and not to have given it up.
    pub fn holds_lock(&self) -> bool {
        self.cache.last_lock().filter(|&(way, _)| self.cache.footprint(way).is_some()).is_some_and(
            |(way, word)| {
                let now = content(&self.cache, way)[word];
                self.seen(way)[word] == 0 && now != 0 && HELD_LOCK.contains(&(now as i32))
            },
        )
    }

    /// What the open chunk has done, for each home.
    pub fn proposals(&self, home_of: impl Fn(PageNumber) -> NodeId) -> Proposals {
        let mut proposals = FxHashMap::<_, Proposal>::default();
        let room = LINES_PER_PROPOSAL.min(self.cache.most_footprints());
        for (way, line, footprint) in self.used() {
            let (seen, slack_of) = (&self.seen(way), |words| self.slacks.get(&(way, words)).copied());
            let proposal =
                proposals.entry(home_of(line.page())).or_insert_with(|| Proposal::with_capacity(room));
            let now = if is_changed(footprint) { &content(&self.cache, way) } else { seen };
            proposal.push(line, footprint, [seen, now], slack_of);
        }
        proposals.into_iter().map(|(home, proposal)| (home, proposal.into())).collect()
    }

    /// The open chunk has committed, or is undone. The lines that it used may stay for the next.
    pub fn end_chunk(&mut self, has_committed: bool, may_stay: bool, conflicts: &Conflicts) {
        let cache = &self.cache;
        for (way, footprint) in cache.footprints() {
            if !has_committed && is_changed(footprint) {
                cache.frame(way).write(&cache.original(way).to_bytes());
            }
            cache.restrict(way, Access::Write.into());
            if has_committed && std::mem::replace(&mut self.ages[way].was_used, true) {
                self.ages[way].sweeps_left = REUSED_LINES_SWEEPS;
            }
            if !may_stay {
                cache.free(way);
            }
        }
        cache.clear_footprints();
        self.slacks.clear();
        for line in conflicts.lines() {
            cache.way_of(line).zip(conflicts.rights_to(line)).inspect(|&(way, it)| cache.restrict(way, it));
        }
    }

    /// Keeps only the lines that the open chunk has used, that a runahead has come to, or that chunks keep using.
    pub fn sweep(&mut self) {
        let cache = &self.cache;
        self.pages.fill(0);
        for way in cache.taken_ways() {
            let sweeps_left = &mut self.ages[way].sweeps_left;
            let is_regular = std::mem::replace(sweeps_left, sweeps_left.saturating_sub(1)) > 0;
            let stays = cache.take_foreseen_in(way) || is_regular || cache.footprint(way).is_some();
            match cache.line_in(way).filter(|_| stays) {
                Some(line) => add_page(&mut self.pages, line.page()),
                None => cache.free(way),
            }
        }
    }

    /// Each word that the open chunk has added to: its line, its position, and its value when it was seen.
    pub fn counted(&self) -> impl Iterator<Item = (LineNumber, usize, u32)> {
        self.used().flat_map(move |(way, line, Footprint { added: [narrow, wide], .. })| {
            (narrow | wide).positions().map(move |word| (line, word, self.seen(way)[word]))
        })
    }

    /// The words in which a line is no longer as it was seen.
    pub fn changed_words(&self, line: LineNumber, bytes: &LineBytes) -> Words {
        let differing = |way: usize| Words::differing(&self.seen(way), &bytemuck::cast(*bytes));
        self.cache.way_of(line).map_or(Words::NONE, differing)
    }

    fn used(&self) -> impl Iterator<Item = (usize, LineNumber, Footprint)> {
        let line = |way| self.cache.line_in(way).expect("a line with a footprint stays");
        self.cache.footprints().map(move |(way, footprint)| (way, line(way), footprint))
    }

    #[inline]
    fn seen(&self, way: usize) -> LineWords {
        bytemuck::cast(self.cache.original(way).to_bytes())
    }
}

/// Whether a line may differ from what was seen.
#[inline]
fn is_changed(Footprint { stored, added, .. }: Footprint) -> bool {
    !(stored | added[0] | added[1]).is_empty()
}

fn filter_bit(page: PageNumber) -> (usize, u64) {
    (page.index() / u64::BITS as usize % PAGE_FILTER_WORDS, 1 << (page.0 % u64::BITS))
}

fn add_page(filter: &mut [u64; PAGE_FILTER_WORDS], page: PageNumber) {
    let (word, bit) = filter_bit(page);
    filter[word] |= bit;
}

#[inline]
fn content(cache: &LineCache, way: usize) -> LineWords {
    bytemuck::cast(cache.frame(way).to_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lines_that_a_committed_chunk_has_used_count_towards_a_buffer() {
        let (mut peeked, conflicts, page) = (Peeked::new(64), Conflicts::default(), PageNumber(9));
        let lines = Vec::from_iter(page.lines().take(20));
        peeked.install_all(lines.iter().map(|&line| (line, &[0; _])), &conflicts);
        for (used, has_committed) in [(&lines[..5], true), (&lines[5..12], false)] {
            used.iter().for_each(|&line| assert!(peeked.cache.hit(line, Use::Load, Words::ALL).is_some()));
            assert_eq!([0, 1].map(|number| peeked.has_used_neighbours(used[number])), [false, true]);
            peeked.end_chunk(has_committed, true, &conflicts);
        }
        assert_eq!([page, PageNumber(10)].map(|page| peeked.committed_lines(page)), [5, 0]);
    }
}
