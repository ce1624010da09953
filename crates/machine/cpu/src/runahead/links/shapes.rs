//! What traces have shown of each *site*, which is an instruction that accesses memory.
//!
//! A site's *shape* says which bytes around its address the program goes on to use, and which of those are *links*: pointers
//! whose targets it uses too. Offsets count from the aligned word that the site accesses.

use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;

use super::WORD;

/// An item lies within so many words before its site's address, and from that address on.
const WORDS_BEFORE: i64 = 8;
const WORDS_AFTER: i64 = 16;
const MOST_LINKS: usize = 4;
const MOST_SHAPES: usize = 1024;
/// A miss costs as much as dozens of lines in a batch. So a word is fetched if one visit in so many uses it.
const RAREST_USE: u16 = 16;
/// One use may be chance.
const LEAST_USES: u16 = 2;
/// A shape's counts are halved at so many visits.
const REMEMBERED_VISITS: u16 = 256;
const MOST_VAIN_SCANS: u8 = 5;

/// A site's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Site(u16);

#[derive(Default)]
pub(super) struct Shapes {
    by_pc: FxHashMap<u64, Site>,
    shapes: Vec<Shape>,
}

#[derive(Default)]
pub(super) struct Shape {
    visits: u16,
    /// How many of them have used each word.
    uses: [u16; (WORDS_BEFORE + WORDS_AFTER) as usize],
    /// The first and the last word that is worth fetching.
    extent: (i8, i8),
    links: Vec<Link>,
    /// How many of its scans in a row have not paid, and how many chances of another are to be passed over.
    vain_scans: u8,
    scans_to_skip: u8,
}

/// Where a pointer is first used: by which site, and how far beyond the address that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Target {
    pub site: Site,
    pub offset: u8,
}

#[derive(Clone, Copy)]
pub(super) struct Link {
    pub word: i8,
    /// The most usual one, and by how many votes it leads.
    pub target: Target,
    lead: u16,
    /// At how many visits the word has held a pointer, and how often the program has followed that.
    chances: u16,
    uses: u16,
}

/// What the program has done with the item at one access.
#[derive(Default)]
pub(super) struct Visit {
    /// A bit for each word, from the first that an item can have.
    used: u32,
    followed: Vec<(i8, Target)>,
}

impl Shapes {
    pub fn site_at(&self, pc: u64) -> Option<Site> {
        self.by_pc.get(&pc).copied()
    }

    /// The same, but the site is added if there is room.
    pub fn add(&mut self, pc: u64) -> Option<Site> {
        self.site_at(pc).or_else(|| {
            let site = (!self.is_full()).then_some(Site(self.shapes.len() as u16))?;
            self.shapes.push(Shape::default());
            self.by_pc.insert(pc, site);
            Some(site)
        })
    }

    pub fn is_full(&self) -> bool {
        self.shapes.len() == MOST_SHAPES
    }

    pub fn of(&self, site: Site) -> &Shape {
        &self.shapes[usize::from(site.0)]
    }

    /// Says whether the site has a new link. `has_pointer` says whether a word of the item holds one.
    pub fn learn(&mut self, site: Site, visit: &Visit, has_pointer: impl FnMut(i8) -> bool) -> bool {
        let shape = &mut self.shapes[usize::from(site.0)];
        let links = shape.links().count();
        shape.count_links(visit, has_pointer);
        shape.count_words(visit);
        shape.links().count() > links
    }

    /// A site has been found going through an array. Says whether to scan that.
    pub fn allows_scan(&mut self, site: Site) -> bool {
        let left = &mut self.shapes[usize::from(site.0)].scans_to_skip;
        std::mem::replace(left, left.saturating_sub(1)) == 0
    }

    /// A site's scan has ended.
    pub fn handle_scan(&mut self, site: Site, has_paid: bool) {
        let shape = &mut self.shapes[usize::from(site.0)];
        shape.vain_scans = if has_paid { 0 } else { MOST_VAIN_SCANS.min(shape.vain_scans + 1) };
        shape.scans_to_skip = (1 << shape.vain_scans) / 2;
    }
}

impl Shape {
    /// The addresses of the first and the last word that are worth fetching, for an access to an address.
    pub fn extent(&self, address: u64) -> RangeInclusive<u64> {
        word_address(address, self.extent.0)..=word_address(address, self.extent.1)
    }

    /// Whether it has been visited often enough to go by.
    pub fn is_known(&self) -> bool {
        self.visits >= 2 * LEAST_USES
    }

    /// Those that are worth following.
    pub fn links(&self) -> impl Iterator<Item = &Link> + Clone {
        self.links.iter().filter(|link| is_worthwhile(link.uses, link.chances))
    }

    /// How likely the program is to follow one of them, if it holds a pointer, from an item of this site's.
    ///
    /// A search of a chain that has passed one item is likelier to pass the next, since a key that is absent passes them all.
    pub fn odds(&self, site: Site, link: &Link) -> f32 {
        let odds = f32::from(link.uses) / f32::from(link.chances.max(1));
        let is_chain =
            link.target.site == site && self.links().filter(|it| it.target.site == site).count() == 1;
        if is_chain { odds.sqrt() } else { odds }
    }

    /// Where the word that the site itself loads leads, if that is worth following.
    pub fn own_target(&self) -> Option<Target> {
        self.links().find(|link| link.word == 0).map(|link| link.target)
    }

    fn count_links(&mut self, visit: &Visit, mut has_pointer: impl FnMut(i8) -> bool) {
        for &(word, target) in &visit.followed {
            if self.links.iter().all(|link| link.word != word) {
                self.links.sort_by_key(|link| std::cmp::Reverse(link.uses));
                self.links.truncate(MOST_LINKS - 1);
                self.links.push(Link { word, target, lead: 0, chances: 0, uses: 0 });
            }
        }
        for link in &mut self.links {
            let target = visit.followed.iter().find(|it| it.0 == link.word).map(|it| it.1);
            link.chances += u16::from(target.is_some() || has_pointer(link.word));
            target.inspect(|&target| link.handle_use(target));
        }
    }

    fn count_words(&mut self, visit: &Visit) {
        self.visits += 1;
        for (position, uses) in self.uses.iter_mut().enumerate() {
            *uses += (visit.used >> position & 1) as u16;
        }
        if self.visits == REMEMBERED_VISITS {
            (self.visits, self.uses) = (self.visits / 2, self.uses.map(|uses| uses / 2));
            self.links.iter_mut().for_each(|it| (it.chances, it.uses) = (it.chances / 2, it.uses / 2));
        }
        let words = (-WORDS_BEFORE as i8..).zip(self.uses);
        let worthwhile = words.filter(|&(_, uses)| is_worthwhile(uses, self.visits)).map(|(word, _)| word);
        let worthwhile = worthwhile.chain(self.links().map(|link| link.word));
        self.extent = worthwhile.fold((0, 0), |(first, last), word| (first.min(word), last.max(word)));
    }
}

impl Link {
    fn handle_use(&mut self, target: Target) {
        self.uses += 1;
        match self.lead {
            _ if target == self.target => self.lead = self.uses.min(self.lead + 1),
            0 => self.target = target,
            _ => self.lead -= 1,
        }
    }
}

impl Visit {
    /// Which word of the item at `first` another address is in, if it could be in that item.
    pub fn word_of(first: u64, address: u64) -> Option<i8> {
        let word = (address / WORD).wrapping_sub(first / WORD) as i64;
        (-WORDS_BEFORE..WORDS_AFTER).contains(&word).then_some(word as i8)
    }

    pub fn handle_use(&mut self, word: i8, target: Option<Target>) {
        self.used |= 1 << (i64::from(word) + WORDS_BEFORE);
        self.followed.extend(target.map(|target| (word, target)));
    }

    pub fn clear(&mut self) {
        self.used = 0;
        self.followed.clear();
    }
}

/// The address of a word of the item in which an address is accessed.
pub(super) fn word_address(address: u64, word: i8) -> u64 {
    (address - address % WORD).wrapping_add_signed(i64::from(word) * WORD as i64)
}

fn is_worthwhile(uses: u16, chances: u16) -> bool {
    uses >= LEAST_USES && uses * RAREST_USE >= chances
}
