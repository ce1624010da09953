//! The lines that a vCPU has peeked at: each as it was seen, as the open chunk has left it, and with its footprint.
//!
//! A line promises nothing, and may be dropped whenever it has no footprint. It is dropped once a *generation* has passed
//! without its use, since it grows ever likelier to be stale.

use rustc_hash::FxHashMap;
use spanvm_chunks::{LineWords, Proposal, Slack};
use spanvm_cpu::assist::HELD_LOCK;
use spanvm_memory::{LineBytes, LineCache, prefetch, sparse_table};
use spanvm_policy::Conflicts;
use spanvm_units::{Access, Footprint, LineNumber, NodeId, PAGE_LINES, PageNumber, Rights, Use, Words};

/// How many more generations a line lasts once it has come, has been used, and has been used by a second chunk.
const FETCHED_LIFE: u32 = 3;
const USED_LIFE: u32 = 2;
const REUSED_LIFE: u32 = 8;

pub(crate) struct Peeked {
    cache: LineCache,
    /// For each way.
    seen: Box<[LineWords]>,
    /// For each way, the last generation of its line, or zero if it is not `listed`.
    lasts_until: Box<[u32]>,
    /// For each way, whether a chunk that used its line has committed.
    was_used: Box<[bool]>,
    listed: Vec<u32>,
    fetched: Vec<u32>,
    generation: u32,
    /// What the open chunk has assumed of the counters that it has loaded.
    slacks: FxHashMap<(usize, Words), Slack>,
}

impl Peeked {
    pub fn new(lines: usize) -> Self {
        let cache = LineCache::with_footprints(lines).expect("the host has room for a cache of lines");
        let (seen, lasts_until) = (sparse_table(cache.ways()), sparse_table(cache.ways()));
        Self {
            was_used: vec![false; cache.ways()].into(),
            cache,
            seen,
            lasts_until,
            listed: Vec::new(),
            fetched: Vec::new(),
            generation: 1,
            slacks: FxHashMap::default(),
        }
    }

    pub fn cache(&self) -> &LineCache {
        &self.cache
    }

    /// Takes a line in, unless the open chunk has used it, or every way that could have it.
    pub fn install(&mut self, line: LineNumber, bytes: &LineBytes, conflicts: &Conflicts) {
        let Some(way) = self.way_for(line) else { return };
        if self.cache.line_in(way) != Some(line) {
            self.cache.assign(way, Some(line));
            self.was_used[way] = false;
        }
        conflicts.rights_to(line).inspect(|&rights| self.cache.restrict(way, rights));
        self.cache.frame(way).write(bytes);
        self.seen[way] = bytemuck::cast(*bytes);
        self.fetched.push(way as u32);
        if std::mem::replace(&mut self.lasts_until[way], self.generation + FETCHED_LIFE) == 0 {
            self.listed.push(way as u32);
        }
    }

    /// Whether [`Self::install`] would take a line.
    pub fn has_room_for(&self, line: LineNumber) -> bool {
        self.way_for(line).is_some()
    }

    fn way_for(&self, line: LineNumber) -> Option<usize> {
        let (cache, is_unused) = (&self.cache, |&way: &usize| self.cache.footprint(way).is_none());
        let oldest = || cache.ways_for(line).filter(is_unused).min_by_key(|&way| self.lasts_until[way]);
        cache
            .way_of(line)
            .map_or_else(|| cache.free_way_for(line).or_else(oldest), |way| Some(way).filter(is_unused))
    }

    /// This core is about to use the lines that have come lately. Another may have taken them in, and this one would stall at each.
    pub fn expect_fetched(&mut self) {
        self.fetched.drain(..).for_each(|way| self.cache.expect_way(way as usize));
    }

    /// The words of a line that the open chunk has used.
    pub fn used_words(&self, line: LineNumber) -> Words {
        let footprint = self.cache.way_of(line).and_then(|way| self.cache.footprint(way));
        footprint.map_or(Words::NONE, |Footprint { read, stored, added }| read | stored | added[0] | added[1])
    }

    /// Drops a page's lines, so that its frame may be used. Says no if the open chunk has used any of them.
    pub fn drop_page(&self, page: PageNumber) -> bool {
        let first = u64::from(page.0) * PAGE_LINES as u64;
        let ways = (first..first + PAGE_LINES as u64).filter_map(|line| self.cache.way_of(LineNumber(line)));
        let ways = Vec::from_iter(ways);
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
        self.cache.last_lock().is_some_and(|(way, word)| {
            let now = self.content(way)[word];
            self.seen[way][word] == 0 && now != 0 && HELD_LOCK.contains(&(now as i32))
        })
    }

    /// What the open chunk has done, for each home.
    pub fn proposals(&self, home_of: impl Fn(PageNumber) -> NodeId) -> FxHashMap<NodeId, Proposal> {
        let (mut proposals, used) = (FxHashMap::<_, Proposal>::default(), Vec::from_iter(self.used()));
        for &(way, _) in &used {
            prefetch(self.seen[way].as_ptr().addr());
            prefetch(self.cache.frame(way).address());
        }
        for (way, footprint) in used {
            let line = self.cache.line_in(way).expect("a line with a footprint stays");
            let slack_of = |words| self.slacks.get(&(way, words)).copied();
            let proposal = proposals.entry(home_of(line.page())).or_default();
            proposal.push(line, footprint, [&self.seen[way], &self.content(way)], slack_of);
        }
        proposals
    }

    /// The open chunk has committed, or is undone. The lines that it used may stay for the next.
    pub fn end_chunk(&mut self, has_committed: bool, may_stay: bool, conflicts: &Conflicts) {
        for way in
            self.listed.iter().map(|&way| way as usize).filter(|&way| self.cache.footprint(way).is_some())
        {
            match has_committed {
                true => self.seen[way] = bytemuck::cast(self.cache.frame(way).to_bytes()),
                false => self.cache.frame(way).write(&bytemuck::cast(self.seen[way])),
            }
            self.cache.clear_footprint(way);
            self.cache.restrict(way, Access::Write.into());
            self.lasts_until[way] =
                self.generation + if self.was_used[way] { REUSED_LIFE } else { USED_LIFE };
            self.was_used[way] |= has_committed;
            if !may_stay {
                self.cache.assign(way, None);
            }
        }
        self.slacks.clear();
        for line in conflicts.lines() {
            self.cache
                .way_of(line)
                .zip(conflicts.rights_to(line))
                .inspect(|&(way, it)| self.cache.restrict(way, it));
        }
    }

    /// Lets so many generations pass, between two chunks.
    pub fn age(&mut self, generations: u32) {
        self.generation += generations.min(REUSED_LIFE + 1);
        let is_wrapping = self.generation > u32::MAX / 2;
        self.listed.retain(|&way| {
            let stays = self.lasts_until[way as usize] >= self.generation && !is_wrapping;
            if !stays {
                self.cache.assign(way as usize, None);
                self.lasts_until[way as usize] = 0;
            }
            stays
        });
        if is_wrapping {
            self.generation = 1;
        }
    }

    /// Each word that the open chunk has added to: its line, its position, and its value when it was seen.
    pub fn counted(&self) -> impl Iterator<Item = (LineNumber, usize, u32)> {
        self.used().flat_map(move |(way, Footprint { added: [narrow, wide], .. })| {
            let line = self.cache.line_in(way).expect("a line with a footprint stays");
            (narrow | wide).positions().map(move |word| (line, word, self.seen[way][word]))
        })
    }

    fn used(&self) -> impl Iterator<Item = (usize, Footprint)> {
        self.listed.iter().filter_map(|&way| Some((way as usize, self.cache.footprint(way as usize)?)))
    }

    fn content(&self, way: usize) -> LineWords {
        bytemuck::cast(self.cache.frame(way).to_bytes())
    }

    /// The words in which a line is no longer as it was seen.
    pub fn changed_words(&self, line: LineNumber, bytes: &LineBytes) -> Words {
        let differing = |way: usize| Words::differing(&self.seen[way], &bytemuck::cast(*bytes));
        self.cache.way_of(line).map_or(Words::NONE, differing)
    }
}
