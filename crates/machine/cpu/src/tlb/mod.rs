//! The software TLB: from a virtual page to a host frame in one comparison.
//!
//! An entry holds two things that end separately. The *translation* is the guest's, and ends with a fence.
//! The *frame* is on loan from the bus, and ends when the TLB is told to forget the physical page. So losing
//! a page to another node costs no page walk, and a fence costs no message.
//!
//! The table starts small, since there may be thousands, and grows when it thrashes.
//! Accesses look only at its *windows*, which show the entries that the hart can use as it is now.
//! Where there is no frame, they look at its [`leaves`], and then in the [node's frames](wide) or the hart's cache of lines.

pub(crate) mod code_window;
mod growth;
pub(crate) mod leaves;
mod sizes;
mod spaces;
mod table;
mod walks;
mod wide;
mod window;

use std::ops::Range;
use std::sync::Arc;

use spanvm_memory::{Frame, FrameTable};
use spanvm_planted::planted;
use spanvm_units::{Access, PAGE_BYTES, PageNumber};

use crate::assist::Code;
use crate::runahead::Speculation;
use crate::walk::{LastTable, Regime, Satp, Translation, span_bits};
use code_window::CodeWindow;
use growth::Growth;
use leaves::Leaves;
pub use sizes::TlbSizes;
pub(crate) use spaces::Space;
use spaces::Spaces;
use table::{Key, Table};
use walks::{Found, Walk, Walks};
use wide::{Scatter, Wide};
use window::Window;

const REACHES: usize = 3;
/// How far each window for data may grow: those for each [`Reach`], and then a runahead's. A patch shows 2 MiB.
const MOST_PATCHES: [usize; 2 * REACHES] = [2048, 2048, 256, 64, 256, 64];
/// A table that stays small needs fewer: four rows for each of its entries in a program's own window, and two in the others.
const ENTRIES_PER_PATCH: [usize; 2 * REACHES] = [256, 128, 256, 256, 256, 256];
const AMPLE_PATCHES: usize = 128;
const FIRST_ENTRIES: usize = 128;
const GROWTH: usize = 4;
/// A table has so many times as many places as entries, so that few addresses want the same one.
const PLACES_PER_ENTRY: usize = 32;
const USUAL_MOST_ENTRIES: usize = 16_384;
/// A fence over more pages than this drops the whole address space.
const MOST_PAGES_FENCED_SINGLY: u64 = 128;

/// One hart's cache of translations and frames. It may be replaced by an empty one between any two runs.
pub struct Tlb {
    table: Table,
    /// They are made when a bus first has lines, or when it is wide.
    leaves: Option<Leaves>,
    wide: Option<Wide>,
    scatter: Scatter,
    spaces: Spaces,
    /// The space that the windows and the leaves show.
    shown: Space,
    most_entries: usize,
    growth: Growth,
    walks: Walks,
    /// What all of its [`Code`] belongs to.
    code_generation: u64,
    /// A runahead's, while that runs with this TLB.
    speculation: Option<Box<Speculation>>,
    /// The virtual page in which a store of zeros was last skipped.
    pub(crate) blank_page: Option<u64>,
}

/// Whose pages a hart's loads and stores reach.
#[derive(Clone, Copy)]
pub(crate) enum Reach {
    Supervisor,
    User,
    Both,
}

impl Reach {
    pub fn of(regime: &Regime) -> Self {
        match (regime.is_user, regime.reaches_user_pages) {
            (true, _) => Self::User,
            (false, true) => Self::Both,
            (false, false) => Self::Supervisor,
        }
    }
}

impl Default for Tlb {
    fn default() -> Self {
        Self::new()
    }
}

fn most_patches(most_entries: usize) -> [usize; 2 * REACHES] {
    std::array::from_fn(|window| {
        MOST_PATCHES[window].min(AMPLE_PATCHES.max(most_entries / ENTRIES_PER_PATCH[window]))
    })
}

impl Tlb {
    /// The most that an entry costs, with its rows in the windows.
    pub const ENTRY_BYTES: usize = 180;
    /// No table is ever larger.
    pub const MOST_ENTRIES: usize = 1 << 20;

    /// The virtual page in which the hart has [skipped](crate::Bus::is_blank) a store of zeros since the last call, if it has.
    pub fn take_blank_page(&mut self) -> Option<u64> {
        self.blank_page.take()
    }

    /// The most that the leaves and the windows for data take besides, in a TLB that can grow to so many entries.
    pub fn window_bytes(most_entries: usize) -> usize {
        most_patches(most_entries).iter().sum::<usize>() * window::PATCH_BYTES + leaves::MOST_BYTES
    }

    /// An empty TLB, whose table can grow from 25 KiB to about 3 MiB.
    pub fn new() -> Self {
        Self::with_most_entries(USUAL_MOST_ENTRIES)
    }

    /// An empty TLB that can grow to so many entries, rounded down to a power of two.
    pub fn with_most_entries(entries: usize) -> Self {
        let most_entries = 1 << entries.clamp(FIRST_ENTRIES, Self::MOST_ENTRIES).ilog2();
        Self {
            table: Table::new(FIRST_ENTRIES, most_patches(most_entries)),
            leaves: None,
            wide: None,
            scatter: Scatter::default(),
            spaces: Spaces::new(),
            shown: Space::NONE,
            most_entries,
            growth: Growth::default(),
            walks: Walks::default(),
            code_generation: 0,
            speculation: None,
            blank_page: None,
        }
    }

    /// Makes it use a [table of frames](crate::Bus::frame_table) from the start, and for all pages. This is for tests.
    pub fn widen_eagerly(&mut self, frames: Arc<FrameTable>) {
        self.wide = Some(Wide::new(frames, true));
    }

    /// Suits it to a hart that uses far more lines than pages.
    pub fn narrow(&mut self) {
        self.table.data.fill_with(Window::narrow);
    }

    /// Gives up all but `keep` of the access to a physical page, under every virtual address that it has.
    pub fn forget(&mut self, page: PageNumber, keep: Option<Access>) {
        self.table.forget(page, keep);
    }

    /// Gives up all but `keep` of the access to every page. Keeping reads costs only as much as was written.
    pub fn forget_all(&mut self, keep: Option<Access>) {
        match keep {
            None => self.table.forget_frames(),
            Some(Access::Read) => self.table.forget_writes(),
            Some(Access::Write) => {}
        }
    }

    /// Gives back the windows that have filled little of their memory since the last call. They fill again as they are used.
    pub fn trim(&mut self) {
        self.table.data.iter_mut().for_each(Window::end_era);
    }

    /// Whether locks read as free to whatever runs with this TLB now.
    #[inline]
    pub fn frees_locks(&self) -> bool {
        self.speculation.as_ref().is_some_and(|speculation| speculation.frees_locks)
    }

    /// Forgets all translated code, unless it is of this generation.
    pub fn keep_code_of(&mut self, generation: u64) {
        if std::mem::replace(&mut self.code_generation, generation) != generation {
            self.table.forget_frames();
        }
    }

    /// Drops the translations of a range of virtual addresses, or of all, in one address space, or in all.
    ///
    /// A range whose end is not above its start has wrapped, and is taken to reach the top of the space.
    pub fn fence(&mut self, range: Option<Range<u64>>, asid: Option<u16>) {
        let Some(Range { start, end }) = range else {
            return self.spaces.retire(asid);
        };
        let last = if end > start { end - 1 } else { u64::MAX };
        let pages = start / PAGE_BYTES as u64..last / PAGE_BYTES as u64 + 1;
        if pages.end - pages.start > MOST_PAGES_FENCED_SINGLY {
            return self.spaces.retire(asid);
        }
        for address in pages.map(|page| page * PAGE_BYTES as u64) {
            self.leaves.iter_mut().for_each(|leaves| leaves.hide(address));
            let leaf_bytes = match self.spaces.take_level(address) {
                level @ 0..=1 => 1 << span_bits(level.into()),
                _ => return self.spaces.retire(None),
            };
            let leaf = address & !(leaf_bytes - 1);
            (0..leaf_bytes).step_by(PAGE_BYTES).for_each(|offset| self.table.remove_any_space(leaf + offset));
        }
    }

    /// How many page walks it has kept the results of.
    pub fn walks(&self) -> u64 {
        self.walks.count()
    }

    /// Drops what some of those have found in one address space. It does nothing, and says so, if they are too long ago.
    #[must_use]
    pub fn undo_walks(&mut self, numbers: Range<u64>, satp: Satp) -> bool {
        let (is_recent, space) = (self.walks.has(&numbers), self.spaces.find(satp));
        for number in numbers.take_while(|_| is_recent) {
            let Walk { space: walked, address, found } = self.walks.get(number);
            let fence =
                |tlb: &mut Self, address: u64| tlb.fence(Some(address..address.wrapping_add(1)), None);
            match (self.leaves.as_mut(), found) {
                _ if Some(walked) != space => continue,
                (Some(_), Found::Row) if !planted("foreign-row") => {
                    leaves::row_around(address).for_each(|address| fence(self, address))
                }
                // The entries of its other pages may have come from its leaf.
                (Some(_), Found::Superpage | Found::Row) => fence(self, address),
                (Some(leaves), Found::Page) => leaves.hide(address),
                (None, _) => {}
            }
            self.table.remove_any_space(address);
        }
        is_recent
    }

    /// Turns the windows to a regime's space, until the next fence or change of regime.
    #[inline]
    pub(crate) fn enter(&mut self, regime: &Regime) -> Space {
        let space = self.spaces.of(regime.satp);
        if std::mem::replace(&mut self.shown, space) != space {
            self.table.clear_windows();
            self.leaves.iter_mut().for_each(Leaves::clear);
        }
        space
    }

    pub(crate) fn shown(&self) -> Space {
        self.shown
    }

    #[inline(always)]
    pub(crate) fn data_window(&self, reach: Reach) -> &Window {
        &self.table.data[self.window_for(reach)]
    }

    /// The windows for data and for code.
    #[inline]
    pub(crate) fn windows(&mut self, reach: Reach, is_user: bool) -> (&mut Window, &mut CodeWindow) {
        let data = self.window_for(reach);
        (&mut self.table.data[data], &mut self.table.code[usize::from(is_user)])
    }

    #[inline]
    pub(crate) fn leaves(&mut self) -> &mut Leaves {
        self.leaves.get_or_insert_default()
    }

    /// Lets later loads and stores skip the checks that one has just passed.
    pub(crate) fn show_data(&mut self, address: u64, reach: Reach) {
        self.table.show_data(Key::new(address, self.shown), self.window_for(reach));
    }

    /// The same for a fetch, if the page has translated code or is now given some.
    pub(crate) fn show_code(&mut self, address: u64, is_user: bool, new: Option<Code>) -> Option<Code> {
        self.table.show_code(Key::new(address, self.shown), is_user, new)
    }

    pub(crate) fn translation(&self, space: Space, address: u64) -> Option<Translation> {
        self.table
            .translation(Key::new(address, space))
            .or_else(|| self.leaf(address).filter(|_| space == self.shown))
    }

    /// The translation that the leaves have, in the space that is shown.
    #[inline]
    pub(crate) fn leaf(&self, address: u64) -> Option<Translation> {
        self.leaves.as_ref()?.translation(address)
    }

    pub(crate) fn frame(&self, space: Space, address: u64, access: Access) -> Option<Frame> {
        self.table.frame(Key::new(address, space), access)
    }

    /// A page walk has found something, which may be kept.
    pub(crate) fn note_walk(&mut self, space: Space, address: u64, translation: Translation) {
        let found = if translation.level > 0 { Found::Superpage } else { Found::Page };
        self.walks.add(Walk { space, address, found });
        // A fence finds the one leaf of a small superpage without that.
        if translation.level > 1 {
            self.spaces.note_leaf(address, translation.level);
        }
    }

    /// Keeps what a walk has just found in the space that is shown, as a leaf and with no entry in the table.
    pub(crate) fn keep_superpage(&mut self, address: u64, translation: Translation, table: LastTable) {
        // An entry is looked at first, so one that did not suffice would be walked again for ever.
        self.table.remove_any_space(address);
        let leaves = self.leaves.get_or_insert_default();
        leaves.show(address, translation);
        if leaves.count_walk(address) {
            leaves.fill(address, |address| table.translation(address));
            self.walks.add(Walk { space: self.shown, address, found: Found::Row });
        }
    }

    pub(crate) fn insert(&mut self, space: Space, address: u64, translation: Translation) {
        let key = Key::new(address, space);
        if self.table.rival(key).is_some_and(|rival| self.spaces.is_live(rival)) {
            self.scatter.handle_eviction(address, translation);
            self.note_eviction(address);
        }
        self.spaces.note_leaf(address, translation.level);
        self.table.insert(key, translation);
    }

    /// Keeps a frame with the translation that has just led to it, which the table may lack.
    pub(crate) fn attach(
        &mut self,
        space: Space,
        address: u64,
        to: Translation,
        frame: Frame,
        access: Access,
    ) {
        let key = Key::new(address, space);
        if self.table.translation(key).is_none_or(|kept| kept.base != to.base) {
            self.insert(space, address, to);
        }
        self.table.attach(key, frame, access);
    }

    #[inline(always)]
    fn window_for(&self, reach: Reach) -> usize {
        reach as usize + if self.is_speculating() { REACHES } else { 0 }
    }

    fn places_for(entries: usize) -> usize {
        Self::MOST_ENTRIES.min(entries * PLACES_PER_ENTRY)
    }

    fn note_eviction(&mut self, address: u64) {
        let entries = self.table.len();
        if entries < self.most_entries && self.growth.handle_eviction(address, entries) {
            self.table.start_again(self.most_entries.min(GROWTH * entries));
            (self.growth, self.scatter) = Default::default();
        }
    }
}

/// A wide TLB.
impl Tlb {
    #[inline]
    pub(crate) fn frame_table(&self) -> Option<&FrameTable> {
        self.wide.as_ref().map(|wide| &*wide.frames)
    }

    /// Whether a translation's frame should be looked for in the node's table, which `ask` gives if that is new.
    #[inline]
    pub(crate) fn is_wide_for(
        &mut self,
        translation: Translation,
        ask: impl FnOnce() -> Option<Arc<FrameTable>>,
    ) -> bool {
        let counts = wide::counts(translation);
        if counts && self.wide.is_none() && self.scatter.calls_for_width(self.most_entries) {
            self.wide = ask().map(|frames| Wide::new(frames, false));
        }
        self.wide.as_ref().is_some_and(|wide| counts || wide.is_eager)
    }

    /// Keeps the frame of an access that it [is wide for](Self::is_wide_for), if the page deserves an entry.
    pub(crate) fn keep_widely(
        &mut self,
        address: u64,
        to: Translation,
        loan: (Frame, Access),
        was_missing: bool,
    ) {
        let has_entry = self.table.translation(Key::new(address, self.shown)).is_some();
        if has_entry || self.wide.as_mut().is_some_and(|wide| wide.handle_use(address, was_missing)) {
            self.attach(self.shown, address, to, loan.0, loan.1);
        }
    }
}

/// Runaheads have windows of their own. Those show the copies in a store buffer too, but only while it is here.
impl Tlb {
    pub(crate) fn begin_speculating(&mut self, speculation: Box<Speculation>) {
        speculation.written_pages().for_each(|page| self.hide_from_runahead(page));
        assert!(self.speculation.replace(speculation).is_none());
    }

    pub(crate) fn end_speculating(&mut self) -> Box<Speculation> {
        let speculation = self.speculation.take().expect("it has begun");
        speculation.written_pages().for_each(|page| self.hide_from_runahead(page));
        speculation
    }

    #[inline(always)]
    pub(crate) fn is_speculating(&self) -> bool {
        self.speculation.is_some()
    }

    #[inline]
    pub(crate) fn speculation(&mut self) -> Option<&mut Speculation> {
        self.speculation.as_deref_mut()
    }

    pub(crate) fn show_copy(&mut self, page: u64, copy: Frame, reach: Reach) {
        let window = REACHES + reach as usize;
        self.table.data[window].show(page, copy, true, self.table.most_patches[window]);
    }

    pub(crate) fn hide_from_runahead(&mut self, address: u64) {
        self.table.data[REACHES..].iter_mut().for_each(|window| window.hide(address));
    }
}
