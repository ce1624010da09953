//! What a translator needs of a hart: where its state lies, its TLB's windows, and the interpreter for
//! everything that is rare. A translator adds speed and no behaviour: each rule is in this crate alone.

use std::mem::offset_of;
use std::num::NonZeroU64;
use std::sync::atomic::AtomicBool;

use spanvm_memory::{FrameTableShape, PageBytes};
use spanvm_units::{Access, PAGE_BYTES, PageNumber};

use crate::bus::{Bus, Exit};
use crate::csr::status;
use crate::hart::{Hart, Privilege};
use crate::interpreter;
use crate::mmu::{Mmu, offset_of};
use crate::runahead::Found;
use crate::tlb::{Tlb, code_window, leaves};
use crate::trap::Purpose;
use crate::walk::{Regime, Translation};

pub use crate::csr::PlainCsr;
pub use crate::interpreter::{leads_to_store_conditional, use_of};
pub use crate::runahead::locks::{HELD_LOCK, may_take_lock};

/// Offsets within a [`Hart`], and the shapes of a TLB's parts.
#[expect(missing_docs, reason = "each is named after its field")]
pub mod layout {
    use super::*;

    pub const X: usize = offset_of!(Hart, x);
    pub const F: usize = offset_of!(Hart, f);
    pub const RESERVED_BYTES: usize = offset_of!(Hart, reservation.bytes);
    pub const RESERVED_VALUE: usize = offset_of!(Hart, reservation.value);
    /// It holds only the writable fields.
    pub const SSTATUS: usize = offset_of!(Hart, csrs.sstatus);

    /// An item is a key, which is one more than a virtual address, and then its target. Jumps come first.
    pub const ITEM_BYTES: usize = size_of::<code_window::Item>();
    pub const TARGET: usize = offset_of!(code_window::Item, target);
    pub const JUMP_COUNT: usize = code_window::JUMPS;
    pub const ROWS: usize = JUMP_COUNT * ITEM_BYTES;
    pub const ROW_COUNT: usize = code_window::ROWS;
    /// Whoever fills an item whose key was zero adds its number to this list, of 16 bits each. The count has 32.
    pub const FILLED: usize = offset_of!(code_window::Items, filled);
    pub const FILLED_COUNT: usize = offset_of!(code_window::Items, filled_count);

    /// [`Leaves`] are looked at by superpage first. A row starts with a key, which is its first virtual address plus the
    /// stamp, and maps two to the power of so many bytes.
    pub const LEAF_ROW_BITS: u32 = leaves::ROW_BITS;
    pub const LEAF_ROW_COUNT: usize = leaves::ROWS;
    pub const LEAF_ROW_BYTES: usize = size_of::<leaves::Row>();
    /// A superpage's item has 32 bits, and counts only if its row's key matches. It has flags, and the number of its first page.
    pub const SUPERPAGE_BITS: u32 = leaves::SUPERPAGE_BITS;
    pub const SUPERPAGE_COUNT: usize = LEAF_ROW_COUNT << (LEAF_ROW_BITS - SUPERPAGE_BITS);
    pub const SUPERPAGE_FIRST_PAGE: u32 = leaves::FIRST_PAGE;
    /// A page's item has a key, then 32 bits of flags, and then the number of the page.
    pub const PAGE_LEAF_COUNT: usize = leaves::PAGE_ITEMS;
    pub const PAGE_LEAF_BYTES: usize = size_of::<leaves::PageItem>();
}

/// A translator's handle to its code for one page. A TLB keeps it for as long as it keeps the frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(transparent)]
pub struct Code(pub NonZeroU64);

/// The host addresses of a hart's windows. They last until its TLB or its regime next changes.
#[derive(Clone, Copy, Debug)]
pub struct Windows {
    /// That of some [`Rows`](spanvm_memory::Rows).
    pub data: usize,
    /// See [`layout`]. Translated code may fill in any jump, to an address in a page that one of the rows shows.
    pub code: usize,
}

/// The translations by which a hart reaches lines, and the frames in its node's table. They last as its [`Windows`] do. See [`layout`].
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct Leaves {
    /// Where they are.
    pub arrays: leaves::Arrays,
    /// For a load, and for a store: some bits of an item's flags, and what they must be for the access to pass.
    pub checks: [[u32; 2]; 2],
}

/// Where a runahead has a byte, by its host address.
#[derive(Clone, Copy, Debug)]
pub enum Ahead {
    /// In a line, which stays there for reading until it is next found, or the interpreter runs. Only a copy may be written.
    Line {
        /// The address.
        at: usize,
        /// Whether it is the runahead's own.
        is_copy: bool,
    },
    /// In a page. Lines may have moved into it.
    Page {
        /// The address.
        at: usize,
    },
}

/// Whatever executes a hart's instructions: the interpreter, or a translator.
pub trait Core {
    /// By about how many instructions a run exceeds its limit.
    const OVERRUN: u64 = 0;

    /// The hart, with its TLB and its bus.
    fn assist(&mut self) -> Assist<'_>;

    /// As [`run`](crate::run), once the run has [begun](Assist::begin).
    fn run(&mut self, limit_instructions: u64, attention: &AtomicBool) -> Exit;
}

/// How a hart has reached a byte of data.
#[derive(Clone, Copy, Debug)]
pub enum Route {
    /// Through its window, to a frame.
    Window,
    /// Through its [`Leaves`], to a line or a frame.
    Leaves,
}

/// What is known about the page that a hart is about to fetch from.
#[derive(Clone, Copy, Debug)]
pub struct Fetch {
    /// The physical page.
    pub page: PageNumber,
    /// What [`Assist::keep_code`] was last given for it, unless the page has been forgotten since.
    pub code: Option<Code>,
}

/// A hart with its TLB and its bus.
pub struct Assist<'a> {
    /// The hart.
    pub hart: &'a mut Hart,
    /// Its TLB.
    pub tlb: &'a mut Tlb,
    /// Its bus.
    pub bus: &'a mut dyn Bus,
}

impl Core for Assist<'_> {
    fn assist(&mut self) -> Assist<'_> {
        Assist { hart: self.hart, tlb: self.tlb, bus: self.bus }
    }

    fn run(&mut self, limit_instructions: u64, attention: &AtomicBool) -> Exit {
        interpreter::run_stretches(self.hart, self.tlb, self.bus, limit_instructions, attention)
    }
}

impl Assist<'_> {
    /// Begins a run, as [`run`](crate::run) does.
    pub fn begin(&mut self) {
        assert!(self.hart.waiting.is_none(), "hart {} awaits an answer", self.hart.id());
        self.hart.observe_time(self.bus.now());
    }

    /// Enters the handler if an interrupt is due.
    #[inline]
    pub fn take_interrupt(&mut self) {
        self.hart.take_interrupt();
    }

    /// Interprets up to `limit` instructions, which is not zero. It stops after a trap or a system
    /// instruction, and after a jump if `stop` is set. Returns how many it has tried.
    pub fn interpret(&mut self, limit: u64, stop: &AtomicBool) -> (u64, Option<Exit>) {
        interpreter::run_stretch(self.hart, self.tlb, self.bus, limit, stop)
    }

    /// Executes an instruction that does not jump, from a copy of the page that `pc` is in.
    ///
    /// Fails if the hart cannot simply go on with the next one: it has trapped, has changed its privilege,
    /// its address space or its translations, has an interrupt due, has [followed a load](Bus::follows_loads), or has an exit.
    pub fn execute(&mut self, source: &PageBytes) -> Result<(), Option<Exit>> {
        let outcome = interpreter::run_from_copy(self.hart, self.tlb, self.bus, source);
        let has_missed = matches!(outcome, Err(Some(Exit::Miss { access: Access::Read, .. })));
        if has_missed && self.bus.follows_loads() && interpreter::follow_load(self.hart, self.tlb, self.bus) {
            return Err(None);
        }
        outcome
    }

    /// The windows that the hart may use now.
    #[inline]
    pub fn windows(&mut self) -> Windows {
        let mmu = Mmu::new(self.hart, self.tlb, self.bus);
        let (data, code) = mmu.tlb.windows(mmu.reach, mmu.regime.is_user);
        Windows { data: data.rows().address(), code: std::ptr::from_mut(code.items()).expose_provenance() }
    }

    /// The code that the window shows for `pc`.
    #[inline]
    pub fn shown_code(&mut self) -> Option<Code> {
        let mmu = Mmu::new(self.hart, self.tlb, self.bus);
        mmu.tlb.windows(mmu.reach, mmu.regime.is_user).1.hit(self.hart.pc)
    }

    /// The leaves that the hart may use now, once it has been given its [windows](Self::windows).
    #[inline]
    pub fn leaves(&mut self) -> Leaves {
        let regime = Regime::of(self.hart);
        let checks =
            [Purpose::Load, Purpose::Store].map(|purpose| regime.check(purpose).map(leaves::bits_of));
        Leaves { arrays: self.tlb.leaves().arrays(), checks }
    }

    /// The table in which the hart may look up the frames of its leaves' superpages. It lasts as the TLB does.
    #[inline]
    pub fn frame_table(&self) -> FrameTableShape {
        self.tlb.frame_table().filter(|_| !self.tlb.is_speculating()).map(|it| it.shape()).unwrap_or_default()
    }

    /// Whether the hart is a runahead's.
    #[inline]
    pub fn is_ahead(&self) -> bool {
        self.tlb.is_speculating()
    }

    /// Finds a byte that a runahead's next instruction needs, and that its window lacks. With `None`, the instruction must be
    /// interpreted. It also returns the address of the [window](Windows::data), which any search may have moved.
    ///
    /// Of the hart, only `pc`, the count and the integer registers need be exact. It fails if the hart is to go no further.
    #[inline]
    pub fn find_ahead(&mut self, address: u64, access: Access) -> Result<(Option<Ahead>, usize), Exit> {
        let mut mmu = Mmu::new(self.hart, self.tlb, self.bus);
        let found = match mmu.find_ahead(address, access) {
            Ok(Found::Guess(line)) => match mmu.speculation().handle_guess(self.hart) {
                None => Some(line.ahead(address)),
                Some(exit) => return Err(exit),
            },
            Ok(Found::Line(line)) => Some(line.ahead(address)),
            Ok(Found::Page(frame)) => {
                Some(Ahead::Page { at: frame.as_ptr().expose_provenance() + offset_of(address) })
            }
            Ok(Found::NotRam) | Err(_) => None,
        };
        Ok((found, mmu.tlb.windows(mmu.reach, mmu.regime.is_user).0.rows().address()))
    }

    /// Says by which virtual address the last LR read. The TLB has not changed since.
    pub fn locate_reservation(&mut self, address: u64, route: Route) {
        let translation = match route {
            _ if self.tlb.is_speculating() => Some(Translation::identity(address)),
            Route::Window => self.tlb.translation(self.tlb.shown(), address),
            Route::Leaves => self.tlb.leaf(address),
        };
        let base = translation.expect("the LR has used a translation").base;
        self.hart.reservation.address = base + address % PAGE_BYTES as u64;
    }

    /// Prepares to fetch from `pc`. If that fails, the interpreter will find out why.
    pub fn fetch(&mut self) -> Option<Fetch> {
        let (pc, mut mmu) = (self.hart.pc, Mmu::new(self.hart, self.tlb, self.bus));
        let (_, base) = mmu.code(pc).ok()?;
        let code = mmu.tlb.show_code(pc, mmu.regime.is_user, None);
        Some(Fetch { page: PageNumber::containing(base)?, code })
    }

    /// The two bytes after the page that `pc` is in, if the hart can fetch them.
    pub fn fetch_overhang(&mut self) -> Option<u16> {
        let next_page = (self.hart.pc | (PAGE_BYTES as u64 - 1)).wrapping_add(1);
        let (frame, _) = Mmu::new(self.hart, self.tlb, self.bus).code(next_page).ok()?;
        Some(frame.load::<2>(0) as u16)
    }

    /// Keeps code with the page that has just been [fetched](Self::fetch).
    pub fn keep_code(&mut self, code: Code) {
        self.tlb.show_code(self.hart.pc, self.hart.privilege == Privilege::User, Some(code));
    }
}

/// The four bytes at an offset, with zeros beyond the page. `None` unless a whole instruction starts there.
#[inline]
pub fn instruction_bits(source: &PageBytes, offset: usize) -> Option<u32> {
    if let Some(bytes) = source.get(offset..)?.first_chunk() {
        return Some(u32::from_le_bytes(*bytes));
    }
    let bits = u16::from_le_bytes(*source.last_chunk()?).into();
    (offset == PAGE_BYTES - 2 && crate::decode::length(bits) == 2).then_some(bits)
}

/// For translated code, which does not keep these up as it goes.
impl Hart {
    /// Sets the count of retired instructions.
    pub fn set_retired(&mut self, retired: u64) {
        self.retired = retired;
    }

    /// What reading `sstatus` adds to its writable fields.
    #[inline]
    pub fn status_extras(&self) -> u64 {
        self.csrs.read_status() & !status::WRITABLE
    }

    /// The fields of `sstatus` whose change would have an effect at once.
    #[inline]
    pub fn status_guard(&self) -> u64 {
        status::FS | status::SUM | status::MXR | if self.top_line().is_some() { status::SIE } else { 0 }
    }

    /// Whether the floating-point state is dirty already, and rounds to nearest even.
    pub fn is_float_ordinary(&self) -> bool {
        self.csrs.sstatus & status::FS == status::FS && self.csrs.frm == 0
    }

    /// Adds to `fflags`, while the floating-point state is dirty.
    pub fn accrue_float_flags(&mut self, flags: u8) {
        self.csrs.fflags |= flags;
    }
}
