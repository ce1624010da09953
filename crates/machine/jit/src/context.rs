//! What translated code has at hand: the hart, and a few facts about it that are dear to work out.
//!
//! The facts are refreshed whenever the interpreter has run, since nothing else can change them. Translated
//! code keeps neither `pc` nor the count of retired instructions. It keeps the address of its page and a
//! *budget*, and each way out knows how far into the page, and into the budget, it is.

use std::arch::asm;
use std::mem::{self, offset_of};
use std::sync::atomic::AtomicBool;

use spanvm_cpu::assist::{Ahead, Assist, Leaves, Route, Windows};
use spanvm_cpu::{Bus, Exit, Hart, Privilege, Tlb};
use spanvm_memory::{FrameTableShape, Geometry, LineCache};
use spanvm_units::{Access, PAGE_BYTES};

use crate::frames::FRAMES_SAMPLED_ONE_IN;
use crate::lines::SAMPLED_ONE_IN;
use crate::memo::Memo;
use crate::page::Page;
use crate::region::LONGEST_RUN;
use crate::stubs::Stubs;

/// The budget is given out this much at a time, and `attention` is looked at in between.
pub(crate) const QUANTUM_INSTRUCTIONS: u64 = 2048;
/// How many groups of accesses can keep their pointers here at once.
pub(crate) const SPARE_POINTERS: usize = 3;
/// The pointer to the window for data is so far beyond it. Its low bits then say which bits choose a row.
pub(crate) const DATA_BIAS: usize = PAGE_BYTES.ilog2() as usize;
/// No LR can use an odd address.
pub(crate) const UNRESERVED: u64 = 1;
/// No page starts at one either.
const NO_PAGE: u64 = 1;
/// Added to the address of an LR or an SC that has gone by the leaves. Until the guest's next fence, a window and a leaf may
/// lead one address to different words, so an SC matches only an LR that went the same way.
pub(crate) const BY_LINE: u64 = 2;

/// The most used fields come last, next to the registers, where a one-byte displacement reaches them.
#[repr(C)]
pub(crate) struct Context<'a> {
    tlb: &'a mut Tlb,
    bus: &'a mut dyn Bus,
    arena_start: usize,
    memo: Memo,
    /// Set when the interpreter has ended the translated code's run, and left the hart exact.
    stopped: Option<Option<Exit>>,
    attention: *const AtomicBool,
    /// The host's stack pointer at entry.
    stack: usize,
    /// The counts of retired instructions at which the budget is zero, and beyond which it is not renewed.
    horizon: u64,
    end: u64,
    /// What reading `sstatus` adds to its writable fields.
    status_extras: u64,
    /// The fields of `sstatus` that only the interpreter may change.
    status_guard: u64,
    is_user: bool,
    /// Whether the host's floating point may stand in for the hart's. If so, its flags are the hart's too.
    is_float_lent: bool,
    /// The host's flags before an instruction that straddles two pages.
    old_mxcsr: u32,
    /// The bus's cache of lines, and the way to it. Both are zeros if there is none.
    lines: Geometry,
    leaves: Leaves,
    /// How many searches of them are left before one is sampled.
    until_sample: u32,
    /// The same for the node's table of frames, which is zeros unless the hart may use it.
    until_frame_sample: u32,
    frames: FrameTableShape,
    /// Whether the hart is running ahead. The leaves are then zeros.
    is_ahead: bool,
    /// Whether an instruction that may take a lock first clears one that is held.
    frees_locks: bool,
    /// The virtual page in which the last errand has skipped a store of zeros. Others there are skipped too.
    blank_page: u64,
    /// The virtual address of an LR, if translated code has run it since the hart was last exact.
    reserved: u64,
    data: usize,
    pointers: [usize; SPARE_POINTERS],
    code: usize,
    /// The virtual address of the page that is being executed.
    page: u64,
    hart: Hart,
}

/// Displacements from the host register that points into the context.
pub(crate) mod at {
    use super::*;

    /// Where in the context it points.
    pub const ORIGIN: i32 = offset_of!(Context, code) as i32 + 128;

    const fn field(offset: usize) -> i32 {
        offset as i32 - ORIGIN
    }

    pub const fn hart(offset: usize) -> i32 {
        field(offset_of!(Context, hart) + offset)
    }

    pub const ATTENTION: i32 = field(offset_of!(Context, attention));
    pub const STACK: i32 = field(offset_of!(Context, stack));
    pub const HORIZON: i32 = field(offset_of!(Context, horizon));
    pub const END: i32 = field(offset_of!(Context, end));
    pub const STATUS_EXTRAS: i32 = field(offset_of!(Context, status_extras));
    pub const STATUS_GUARD: i32 = field(offset_of!(Context, status_guard));
    pub const IS_USER: i32 = field(offset_of!(Context, is_user));
    pub const IS_FLOAT_LENT: i32 = field(offset_of!(Context, is_float_lent));
    pub const OLD_MXCSR: i32 = field(offset_of!(Context, old_mxcsr));
    pub const LINE_HEADS: i32 = field(offset_of!(Context, lines.heads));
    pub const LINE_HASH_SHIFT: i32 = field(offset_of!(Context, lines.hash_shift));
    pub const LINE_RECORDS_BIAS: i32 = field(offset_of!(Context, lines.records_bias));
    pub const LINE_ORIGINAL_OFFSET: i32 = field(offset_of!(Context, lines.original_offset));
    pub const LINES_LISTED: i32 = field(offset_of!(Context, lines.listed));
    pub const LINE_LAST_LOCK: i32 = field(offset_of!(Context, lines.last_lock));
    pub const LINE_CONTENT_BIAS: i32 = field(offset_of!(Context, lines.content_bias));
    pub const MEMO: i32 = field(offset_of!(Context, memo));
    pub const LEAVES: i32 = field(offset_of!(Context, leaves.arrays.pages));
    pub const LEAF_ROWS: i32 = field(offset_of!(Context, leaves.arrays.rows));
    pub const SUPERPAGES: i32 = field(offset_of!(Context, leaves.arrays.superpages));
    pub const LEAF_STAMP: i32 = field(offset_of!(Context, leaves.arrays.stamp));
    pub const LEAF_CHECKS: i32 = field(offset_of!(Context, leaves.checks));
    pub const UNTIL_SAMPLE: i32 = field(offset_of!(Context, until_sample));
    pub const UNTIL_FRAME_SAMPLE: i32 = field(offset_of!(Context, until_frame_sample));
    pub const FRAME_ENTRIES: i32 = field(offset_of!(Context, frames.entries));
    pub const FRAME_PAGES: i32 = field(offset_of!(Context, frames.pages));
    pub const FRAME_ORIGIN: i32 = field(offset_of!(Context, frames.origin));
    pub const IS_AHEAD: i32 = field(offset_of!(Context, is_ahead));
    pub const FREES_LOCKS: i32 = field(offset_of!(Context, frees_locks));
    pub const BLANK_PAGE: i32 = field(offset_of!(Context, blank_page));
    pub const RESERVED: i32 = field(offset_of!(Context, reserved));
    pub const DATA: i32 = field(offset_of!(Context, data));
    pub const POINTERS: i32 = field(offset_of!(Context, pointers));
    pub const CODE: i8 = field(offset_of!(Context, code)) as i8;
    pub const PAGE: i8 = field(offset_of!(Context, page)) as i8;
}

/// An instruction that translated code hands to the interpreter. It fits a register.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Errand {
    /// Its page's record, from the start of the arena.
    pub record: u32,
    /// Where in the page it starts. The lowest bit says that it wants floating point.
    pub offset: u16,
    /// How many instructions, from this one on, have been taken from the budget already.
    pub prepaid: u16,
}

impl Errand {
    pub fn to_bits(self) -> i64 {
        i64::from(self.record) | i64::from(self.offset) << 32 | i64::from(self.prepaid) << 48
    }
}

/// An access that translated code has not found in its window. It fits a register, and has the fields of an [`Errand`].
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Search {
    pub bytes: u8,
    pub prepaid: u8,
    pub offset: u16,
}

impl Search {
    pub fn to_bits(self) -> i32 {
        i32::from(self.bytes) | i32::from(self.prepaid) << 8 | i32::from(self.offset) << 16
    }
}

/// What [`Context::find_ahead`] returns in the place of a host address.
pub(crate) const NOT_FOUND: usize = 0;
pub(crate) const STOPPED: usize = 1;

/// Where translated code has left off.
#[repr(C)]
struct Departure {
    budget: i64,
    /// From the start of [`Context::page`], which it may be far beyond.
    offset: u64,
}

impl Context<'_> {
    /// Moves a hart into a context for a while.
    pub fn lend<T>(
        hart: &mut Hart,
        tlb: &mut Tlb,
        bus: &mut dyn Bus,
        arena_start: usize,
        work: impl FnOnce(&mut Context) -> T,
    ) -> T {
        let mut cx = Context {
            lines: bus.lines().map(LineCache::geometry).unwrap_or_default(),
            leaves: Leaves::default(),
            memo: Memo::default(),
            until_sample: 1 + (hart.retired() % u64::from(SAMPLED_ONE_IN)) as u32,
            until_frame_sample: 1 + (hart.retired() % u64::from(FRAMES_SAMPLED_ONE_IN)) as u32,
            frames: FrameTableShape::default(),
            is_ahead: false,
            frees_locks: false,
            tlb,
            bus,
            arena_start,
            stopped: None,
            attention: std::ptr::null(),
            stack: 0,
            horizon: 0,
            end: 0,
            status_extras: 0,
            status_guard: 0,
            is_user: false,
            is_float_lent: false,
            old_mxcsr: 0,
            blank_page: NO_PAGE,
            reserved: UNRESERVED,
            data: 0,
            pointers: [0; _],
            code: 0,
            page: 0,
            hart: mem::replace(hart, Hart::new(hart.id())),
        };
        let result = work(&mut cx);
        *hart = cx.hart;
        result
    }

    pub fn assist(&mut self) -> Assist<'_> {
        Assist { hart: &mut self.hart, tlb: self.tlb, bus: self.bus }
    }

    /// Runs translated code, for about `limit` instructions at most. Returns how many it has tried.
    ///
    /// # Safety
    /// `code` must be the entry for the hart's `pc`, and its generation must be held.
    pub unsafe fn enter(
        &mut self,
        stubs: &Stubs,
        code: usize,
        limit: u64,
        attention: &AtomicBool,
    ) -> (u64, Option<Exit>) {
        let retired = self.hart.retired();
        // A block runs only if all of it is paid for, so the limit is reached only with some to spare.
        let allowance = limit.saturating_add(LONGEST_RUN as u64);
        let budget = allowance.min(QUANTUM_INSTRUCTIONS);
        (self.horizon, self.end) = (retired + budget, retired.saturating_add(allowance));
        (self.page, self.attention) = (self.hart.pc & !(PAGE_BYTES as u64 - 1), attention);
        // What an earlier instruction has found may be of another run, or another address space.
        self.tlb.take_blank_page();
        self.blank_page = NO_PAGE;
        self.refresh();
        type Enter = unsafe extern "sysv64" fn(*mut Context, usize, u64) -> Departure;
        // SAFETY: the stub has this signature, and translated code touches only the context, its own stack,
        // the arena, the frames that the TLB shows, and the bus's lines.
        let Departure { budget, offset } =
            unsafe { mem::transmute::<usize, Enter>(stubs.enter)(self, code, budget) };
        let stopped = self.stopped.take();
        if stopped.is_none() {
            self.catch_up(budget, offset);
        }
        (self.hart.retired() - retired + u64::from(stopped.is_some()), stopped.flatten())
    }

    /// Called by translated code, with the registers stored. Says whether it may go on.
    pub extern "sysv64" fn run_errand(&mut self, errand: Errand, budget: i64) -> bool {
        let wants_float = self.is_float_lent || errand.offset & 1 != 0;
        self.catch_up(budget + i64::from(errand.prepaid), (errand.offset & !1).into());
        // SAFETY: the record is that of the running code.
        let page = unsafe { Page::at(self.arena_start + errand.record as usize) };
        self.stopped = self.assist().execute(&page.source).err();
        if self.stopped.is_some() {
            return false;
        }
        self.refresh();
        self.blank_page = self.tlb.take_blank_page().unwrap_or(NO_PAGE);
        if wants_float && self.hart.is_float_ordinary() {
            self.is_float_lent = true;
            clear_host_flags();
        }
        true
    }

    /// Called by translated code that is running ahead, with the registers stored. See [`Assist::find_ahead`].
    pub extern "sysv64" fn find_ahead<const WRITES: bool>(
        &mut self,
        address: u64,
        search: Search,
        budget: i64,
    ) -> usize {
        self.hart.pc = self.page.wrapping_add(search.offset.into());
        self.hart.set_retired(self.horizon.wrapping_sub((budget + i64::from(search.prepaid)) as u64));
        let outcome = self.assist().find_ahead(address, if WRITES { Access::Write } else { Access::Read });
        match outcome.inspect(|&(_, window)| self.data = window + DATA_BIAS).map(|(found, _)| found) {
            Ok(Some(Ahead::Line { at, is_copy })) => {
                self.memo.keep_for_runahead(address, at, is_copy);
                at
            }
            Ok(Some(Ahead::Page { at })) => {
                self.memo.forget();
                at
            }
            Ok(None) => NOT_FOUND,
            Err(exit) => {
                self.catch_up(budget + i64::from(search.prepaid), search.offset.into());
                self.stopped = Some(Some(exit));
                STOPPED
            }
        }
    }

    /// Makes the hart exact.
    fn catch_up(&mut self, budget: i64, offset: u64) {
        self.hart.pc = self.page.wrapping_add(offset);
        self.hart.set_retired(self.horizon.wrapping_sub(budget as u64));
        match mem::replace(&mut self.reserved, UNRESERVED) {
            // Translated code ends a reservation by clearing only its width.
            _ if self.hart.reservation().is_none_or(|reserved| reserved.bytes == 0) => {
                self.hart.end_reservation()
            }
            UNRESERVED => {}
            address if address & BY_LINE == 0 => self.assist().locate_reservation(address, Route::Window),
            address => self.assist().locate_reservation(address - BY_LINE, Route::Leaves),
        }
        if mem::take(&mut self.is_float_lent) {
            self.hart.accrue_float_flags(host_flags());
        }
    }

    fn refresh(&mut self) {
        let Windows { data, code } = self.assist().windows();
        (self.data, self.code) = (data + DATA_BIAS, code);
        (self.is_ahead, self.leaves) = (self.assist().is_ahead(), Leaves::default());
        if self.is_ahead {
            self.memo.forget();
            // Its hits pay no rent.
            self.until_sample = u32::MAX;
        } else if self.lines.heads != 0 {
            self.leaves = self.assist().leaves();
            self.memo.keep_if_made_by(&self.leaves, self.bus.lines().map_or(0, LineCache::revision));
        }
        self.frames = self.assist().frame_table();
        if self.frames.pages != 0 && self.leaves.arrays.rows == 0 {
            self.leaves = self.assist().leaves();
            // That says that there are no lines.
            self.leaves.arrays.pages = 0;
        }
        self.frees_locks = self.tlb.frees_locks();
        self.is_user = self.hart.privilege() == Privilege::User;
        if !self.is_user {
            (self.status_extras, self.status_guard) = (self.hart.status_extras(), self.hart.status_guard());
        }
    }
}

/// Also selects rounding to nearest, and masks every exception, as Rust requires anyway.
fn clear_host_flags() {
    const DEFAULT_MXCSR: u32 = 0x1f80;
    // SAFETY: only the sticky flags change.
    unsafe { asm!("ldmxcsr [{}]", in(reg) &DEFAULT_MXCSR, options(nostack, readonly)) };
}

/// The host's sticky flags, laid out as in `fflags`.
fn host_flags() -> u8 {
    let mut mxcsr = 0u32;
    // SAFETY: it stores four bytes in a local.
    unsafe { asm!("stmxcsr [{}]", in(reg) &raw mut mxcsr, options(nostack, preserves_flags)) };
    // Inexact, underflow, overflow, division by zero and invalid.
    [5, 4, 3, 2, 0].iter().enumerate().map(|(flag, bit)| ((mxcsr >> bit & 1) << flag) as u8).sum()
}
