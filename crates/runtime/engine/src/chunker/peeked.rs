//! The lines that a vCPU has peeked at: each as it was seen, as the open chunk has left it, and with its footprint.
//!
//! A line promises nothing, and may be dropped whenever it has no footprint. Most are dropped by the next *sweep*, since they
//! grow ever likelier to be stale, and all together should fit in a host core's cache.

use rustc_hash::FxHashMap;
use spanvm_chunks::{LineWords, Proposal, Proposals, Slack};
use spanvm_cpu::assist::HELD_LOCK;
use spanvm_memory::{LineBytes, LineCache, prefetch, sparse_table};
use spanvm_policy::Conflicts;
use spanvm_units::{Access, Footprint, LineNumber, NodeId, PageNumber, Rights, Use, Words};

/// A line that a second chunk has used stays through so many sweeps.
const REUSED_LINES_SWEEPS: u8 = 6;

/// Ways lie at random, so a loop over lines has the host fetch those that are so far ahead.
const PREFETCHED_LINES: usize = 16;
const LINES_PER_PROPOSAL: usize = 128;
const PAGE_FILTER_WORDS: usize = 1024;

pub(crate) struct Peeked {
    cache: LineCache,
    /// One for each way that has had a line since the last sweep, in the order in which they came.
    copies: Vec<Copy>,
    /// For each such way, the position of its copy plus one.
    positions: Box<[u16]>,
    /// A bit for each hash of a page that may have a line here.
    pages: Box<[u64; PAGE_FILTER_WORDS]>,
    /// What the open chunk has assumed of the counters that it has loaded.
    slacks: FxHashMap<(usize, Words), Slack>,
}

struct Copy {
    seen: LineWords,
    way: usize,
    /// Whether a chunk has committed with it, and through how many more sweeps it stays.
    was_used: bool,
    sweeps_left: u8,
}

impl Peeked {
    pub fn new(lines: usize) -> Self {
        let cache = LineCache::with_footprints(lines).expect("the host has room for a cache of lines");
        assert!(cache.ways() < u16::MAX.into());
        Self {
            positions: sparse_table(cache.ways()),
            cache,
            copies: Vec::new(),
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
        let mut ahead = lines.clone().map(|(line, _)| line);
        ahead.by_ref().take(PREFETCHED_LINES).for_each(|line| self.cache.expect_search(line));
        for (line, bytes) in lines {
            ahead.next().inspect(|&line| self.cache.expect_search(line));
            self.install(line, bytes, conflicts);
        }
    }

    /// Takes a line in, unless the open chunk has used it, or every way that could have it.
    pub fn install(&mut self, line: LineNumber, bytes: &LineBytes, conflicts: &Conflicts) {
        let Some(way) = self.way_for(line) else { return };
        if self.cache.line_in(way) != Some(line) {
            self.cache.assign(way, Some(line));
            add_page(&mut self.pages, line.page());
        }
        conflicts.rights_to(line).inspect(|&rights| self.cache.restrict(way, rights));
        self.cache.frame(way).write(bytes);
        let copy = Copy { seen: bytemuck::cast(*bytes), way, was_used: false, sweeps_left: 0 };
        if let Some(position) = self.positions[way].checked_sub(1) {
            self.copies[usize::from(position)] = copy;
        } else {
            self.copies.push(copy);
            self.positions[way] = self.copies.len() as u16;
        }
    }

    /// Whether [`Self::install`] would take a line.
    pub fn has_room_for(&self, line: LineNumber) -> bool {
        self.way_for(line).is_some()
    }

    #[inline]
    fn way_for(&self, line: LineNumber) -> Option<usize> {
        let (cache, is_unused) = (&self.cache, |&way: &usize| self.cache.footprint(way).is_none());
        let oldest = || cache.ways_for(line).filter(is_unused).min_by_key(|&way| self.positions[way]);
        cache
            .way_of(line)
            .map_or_else(|| cache.free_way_for(line).or_else(oldest), |way| Some(way).filter(is_unused))
    }

    /// The words of a line that the open chunk has used.
    pub fn used_words(&self, line: LineNumber) -> Words {
        let footprint = self.cache.way_of(line).and_then(|way| self.cache.footprint(way));
        footprint.map_or(Words::NONE, |Footprint { read, stored, added }| read | stored | added[0] | added[1])
    }

    /// Drops a page's lines, so that its frame may be used. Says no if the open chunk has used any of them.
    pub fn drop_page(&self, page: PageNumber) -> bool {
        let (word, bit) = filter_bit(page);
        if self.pages[word] & bit == 0 {
            return true;
        }
        let ways = Vec::from_iter(page.lines().filter_map(|line| self.cache.way_of(line)));
        let is_unused = ways.iter().all(|&way| self.cache.footprint(way).is_none());
        ways.into_iter().filter(|_| is_unused).for_each(|way| self.cache.assign(way, None));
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
        for (&Copy { ref seen, way, .. }, line, footprint) in self.used() {
            let slack_of = |words| self.slacks.get(&(way, words)).copied();
            let proposal = proposals
                .entry(home_of(line.page()))
                .or_insert_with(|| Proposal::with_capacity(self.copies.len().min(LINES_PER_PROPOSAL)));
            let now = if is_changed(footprint) { &content(&self.cache, way) } else { seen };
            proposal.push(line, footprint, [seen, now], slack_of);
        }
        proposals.into_iter().map(|(home, proposal)| (home, proposal.into())).collect()
    }

    /// The open chunk has committed, or is undone. The lines that it used may stay for the next.
    pub fn end_chunk(&mut self, has_committed: bool, may_stay: bool, conflicts: &Conflicts) {
        let cache = &self.cache;
        for copy in &mut self.copies {
            let Some(footprint) = cache.footprint(copy.way) else { continue };
            match has_committed {
                _ if !is_changed(footprint) => {}
                true => copy.seen = content(cache, copy.way),
                false => cache.frame(copy.way).write(&bytemuck::cast(copy.seen)),
            }
            cache.clear_footprint(copy.way);
            cache.restrict(copy.way, Access::Write.into());
            if has_committed && std::mem::replace(&mut copy.was_used, true) {
                copy.sweeps_left = REUSED_LINES_SWEEPS;
            }
            if !may_stay {
                cache.assign(copy.way, None);
            }
        }
        self.slacks.clear();
        for line in conflicts.lines() {
            cache.way_of(line).zip(conflicts.rights_to(line)).inspect(|&(way, it)| cache.restrict(way, it));
        }
    }

    /// Keeps only the lines that the open chunk has used, that a runahead has come to, or that chunks keep using.
    pub fn sweep(&mut self) {
        let (cache, mut kept) = (&self.cache, 0);
        self.pages.fill(0);
        self.copies.retain_mut(|Copy { way, sweeps_left, .. }| {
            let is_regular = std::mem::replace(sweeps_left, sweeps_left.saturating_sub(1)) > 0;
            let stays = cache.take_foreseen_in(*way) || is_regular || cache.footprint(*way).is_some();
            kept += u16::from(stays);
            self.positions[*way] = if stays { kept } else { 0 };
            match cache.line_in(*way).filter(|_| stays) {
                Some(line) => add_page(&mut self.pages, line.page()),
                None => cache.assign(*way, None),
            }
            stays
        });
    }

    /// Each word that the open chunk has added to: its line, its position, and its value when it was seen.
    pub fn counted(&self) -> impl Iterator<Item = (LineNumber, usize, u32)> {
        self.used().flat_map(|(copy, line, Footprint { added: [narrow, wide], .. })| {
            (narrow | wide).positions().map(move |word| (line, word, copy.seen[word]))
        })
    }

    /// The words in which a line is no longer as it was seen.
    pub fn changed_words(&self, line: LineNumber, bytes: &LineBytes) -> Words {
        let differing = |way: usize| Words::differing(self.seen(way), &bytemuck::cast(*bytes));
        self.cache.way_of(line).map_or(Words::NONE, differing)
    }

    fn used(&self) -> impl Iterator<Item = (&Copy, LineNumber, Footprint)> {
        self.copies.iter().enumerate().filter_map(|(position, copy)| {
            self.copies.get(position + PREFETCHED_LINES).inspect(|later| self.cache.expect_way(later.way));
            if let Some(&Copy { way, .. }) = self.copies.get(position + PREFETCHED_LINES / 2)
                && self.cache.footprint(way).is_some_and(is_changed)
            {
                prefetch(self.cache.frame(way).address());
            }
            let footprint = self.cache.footprint(copy.way)?;
            Some((copy, self.cache.line_in(copy.way).expect("a line with a footprint stays"), footprint))
        })
    }

    fn seen(&self, way: usize) -> &LineWords {
        &self.copies[usize::from(self.positions[way]) - 1].seen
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
