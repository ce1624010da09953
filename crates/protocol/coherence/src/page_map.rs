//! A map from pages, for a shard that may hold every page of a large home.
//!
//! A hash map costs several times its values, and doubles while the guest waits. So pages that come in runs, as a
//! home's own do, go in *chunks*: arrays with a place for each page of one shard in 16 MiB. Scattered pages, as copies
//! are, would each waste a chunk, and stay in the hash map. So do all pages while there are few.

use std::ops::Index;

use rustc_hash::FxHashMap;
use spanvm_units::PageNumber;

const CHUNK_PAGES: usize = 64;
const FEW_PAGES: usize = 256;

/// A value for each of some pages, which are so far apart. A shard has every 64th.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageMap<V, const STRIDE: u32 = 64> {
    scattered: FxHashMap<PageNumber, V>,
    /// By the first page that they have a place for. They stay when they are empty.
    chunks: FxHashMap<u32, Box<[Option<V>; CHUNK_PAGES]>>,
    in_chunks: usize,
}

impl<V, const STRIDE: u32> Default for PageMap<V, STRIDE> {
    fn default() -> Self {
        Self { scattered: FxHashMap::default(), chunks: FxHashMap::default(), in_chunks: 0 }
    }
}

impl<V, const STRIDE: u32> PageMap<V, STRIDE> {
    /// How many pages have a value.
    pub fn count(&self) -> usize {
        self.scattered.len() + self.in_chunks
    }

    /// A page's value.
    #[inline]
    pub fn get(&self, page: &PageNumber) -> Option<&V> {
        let (first, place) = locate::<STRIDE>(*page);
        self.chunks.get(&first).and_then(|chunk| chunk[place].as_ref()).or_else(|| self.scattered.get(page))
    }

    /// A page's value, to change.
    pub fn get_mut(&mut self, page: &PageNumber) -> Option<&mut V> {
        let (first, place) = locate::<STRIDE>(*page);
        let in_chunk = self.chunks.get_mut(&first).and_then(|chunk| chunk[place].as_mut());
        in_chunk.or_else(|| self.scattered.get_mut(page))
    }

    /// Adds a page that has no value, and whose neighbours may never come.
    pub fn insert(&mut self, page: PageNumber, value: V) {
        self.scattered.insert(page, value);
    }

    /// Adds a page that has no value, and whose neighbours are likely to follow.
    pub fn insert_in_run(&mut self, page: PageNumber, value: V) {
        if self.count() < FEW_PAGES {
            return self.insert(page, value);
        }
        let (first, place) = locate::<STRIDE>(page);
        self.chunks.entry(first).or_insert_with(|| Box::new([const { None }; CHUNK_PAGES]))[place] =
            Some(value);
        self.in_chunks += 1;
    }

    /// Takes a page's value out.
    pub fn remove(&mut self, page: &PageNumber) -> Option<V> {
        let (first, place) = locate::<STRIDE>(*page);
        let in_chunk = self.chunks.get_mut(&first).and_then(|chunk| chunk[place].take());
        self.in_chunks -= usize::from(in_chunk.is_some());
        if self.scattered.capacity() > 4 * self.scattered.len().max(FEW_PAGES) {
            self.scattered.shrink_to_fit();
        }
        in_chunk.or_else(|| self.scattered.remove(page))
    }

    /// Every page and its value, in no order.
    pub fn iter(&self) -> impl Iterator<Item = (PageNumber, &V)> {
        let in_chunks = self.chunks.iter().flat_map(|(&first, chunk)| {
            let with_page =
                move |place: u32| Some((PageNumber(first + place * STRIDE), chunk[place as usize].as_ref()?));
            (0..CHUNK_PAGES as u32).filter_map(with_page)
        });
        self.scattered.iter().map(|(&page, value)| (page, value)).chain(in_chunks)
    }
}

impl<V> Index<&PageNumber> for PageMap<V> {
    type Output = V;

    fn index(&self, page: &PageNumber) -> &V {
        self.get(page).expect("the page has a value")
    }
}

fn locate<const STRIDE: u32>(page: PageNumber) -> (u32, usize) {
    let place = page.0 / STRIDE % CHUNK_PAGES as u32;
    (page.0 - place * STRIDE, place as usize)
}
