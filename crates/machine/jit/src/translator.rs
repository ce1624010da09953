//! The translator that a node's workers share, and the loop that chooses between its code and the interpreter.
//!
//! No hart ever waits for another. While one translates, the others interpret what they lack. When the arena
//! is full, new runs are interpreted until the old ones have ended, and then it starts a new *generation*.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rustc_hash::FxHashMap;
use spanvm_cpu::assist::{Assist, Code, Core, instruction_bits};
use spanvm_cpu::{Bus, Exit, Hart, Runahead, Tlb};
use spanvm_memory::PageBytes;
use spanvm_units::{PAGE_BYTES, PageNumber, VcpuId, translated_code_bytes};

use crate::arena::{Arena, Full};
use crate::context::Context;
use crate::emit::{self, STRADDLE};
use crate::heat::Heat;
use crate::page::Page;
use crate::region::LONGEST_RUN;
use crate::stubs::Stubs;

/// How many instructions are interpreted at a time from a page that cannot be translated for now.
const STRETCH_INSTRUCTIONS: u64 = 256;

/// What may be chosen about a translator.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The most memory that translations take.
    pub arena_bytes: usize,
    /// How often a block is interpreted before it is translated.
    pub hot_after: u8,
}

impl Default for Options {
    fn default() -> Self {
        Self { arena_bytes: translated_code_bytes(usize::MAX), hot_after: 6 }
    }
}

impl Options {
    /// For a node that has so much memory for its guest.
    pub fn beside(guest_bytes: usize) -> Self {
        Self { arena_bytes: translated_code_bytes(guest_bytes), ..Self::default() }
    }
}

/// Why this host cannot translate.
#[derive(Debug, thiserror::Error)]
pub enum Unavailable {
    /// The processor is older than about 2013.
    #[error("the processor lacks AVX, FMA, BMI1, BMI2, LZCNT or POPCNT")]
    Processor,
    /// The system refuses executable memory that comes from no file.
    #[error("cannot map memory for code: {0}")]
    Memory(#[from] std::io::Error),
}

/// Translated code, for any number of harts that share their physical memory.
pub struct Translator {
    stubs: Stubs,
    arena_start: usize,
    heat: Heat,
    /// Held for reading by every run that may use the arena.
    generation: RwLock<u64>,
    is_full: AtomicBool,
    store: Mutex<Store>,
}

struct Store {
    arena: Arena,
    /// The latest record of each page.
    pages: FxHashMap<PageNumber, Code>,
}

/// A translator with a hart in its context, while the generation is held.
struct Translated<'a, 'b> {
    translator: &'a Translator,
    cx: &'a mut Context<'b>,
}

impl Core for Translated<'_, '_> {
    const OVERRUN: u64 = LONGEST_RUN as u64;

    fn assist(&mut self) -> Assist<'_> {
        self.cx.assist()
    }

    fn run(&mut self, limit_instructions: u64, attention: &AtomicBool) -> Exit {
        self.translator.dispatch(self.cx, limit_instructions, attention)
    }
}

/// How to run the next instructions.
enum Plan {
    /// Translated code at this address.
    Enter(usize),
    /// The interpreter, up to the next jump.
    Block,
    /// The interpreter, for so many instructions.
    Stretch(u64),
}

impl Translator {
    /// A translator with nothing translated.
    pub fn new(options: Options) -> Result<Self, Unavailable> {
        use std::arch::is_x86_feature_detected as has;
        if !(has!("avx") && has!("fma") && has!("bmi1") && has!("bmi2") && has!("lzcnt") && has!("popcnt")) {
            return Err(Unavailable::Processor);
        }
        let mut arena = Arena::new(options.arena_bytes)?;
        Ok(Self {
            stubs: Stubs::install(&mut arena),
            arena_start: arena.start(),
            heat: Heat::new(options.hot_after),
            generation: RwLock::new(new_generation()),
            is_full: AtomicBool::new(false),
            store: Mutex::new(Store { arena, pages: FxHashMap::default() }),
        })
    }

    /// As [`spanvm_cpu::run`], except that it may exceed the limit by [`MOST_OVERRUN`](crate::MOST_OVERRUN),
    /// and looks at `attention` only every thousand or two instructions.
    pub fn run(
        &self,
        hart: &mut Hart,
        tlb: &mut Tlb,
        bus: &mut impl Bus,
        limit_instructions: u64,
        attention: &AtomicBool,
    ) -> Exit {
        let Some(_generation) = self.hold_generation(tlb) else {
            return spanvm_cpu::run(hart, tlb, bus, limit_instructions, attention);
        };
        Context::lend(hart, tlb, bus, self.arena_start, |cx| {
            cx.assist().begin();
            self.dispatch(cx, limit_instructions, attention)
        })
    }

    /// As [`spanvm_cpu::run_ahead`], in the same code that real harts run.
    pub fn run_ahead(
        &self,
        runahead: &mut Runahead,
        tlb: &mut Tlb,
        bus: &mut impl Bus,
        limit_instructions: u64,
        attention: &AtomicBool,
    ) -> bool {
        let Some(_generation) = self.hold_generation(tlb) else {
            return spanvm_cpu::run_ahead(runahead, tlb, bus, limit_instructions, attention);
        };
        Context::lend(&mut Hart::new(VcpuId(0)), tlb, bus, self.arena_start, |cx| {
            runahead.run_on(&mut Translated { translator: self, cx }, limit_instructions, attention)
        })
    }

    /// Lets a run use the arena, unless that is about to be emptied.
    fn hold_generation(&self, tlb: &mut Tlb) -> Option<RwLockReadGuard<'_, u64>> {
        let may_enter = !self.is_full.load(Relaxed) || self.start_generation();
        may_enter.then(|| self.generation.try_read())?.inspect(|generation| tlb.keep_code_of(**generation))
    }

    /// Empties the arena, unless a run still uses it.
    #[cold]
    fn start_generation(&self) -> bool {
        let Some(mut generation) = self.generation.try_write() else { return false };
        if self.is_full.swap(false, Relaxed) {
            let mut store = self.store.lock();
            store.arena.clear();
            store.pages.clear();
            self.heat.cool();
            *generation = new_generation();
        }
        true
    }
}

/// These run with the generation held, and with a TLB that has no code of another.
impl Translator {
    fn dispatch(&self, cx: &mut Context, mut left: u64, attention: &AtomicBool) -> Exit {
        static AT_ONCE: AtomicBool = AtomicBool::new(true);
        while left > 0 {
            cx.assist().take_interrupt();
            let (tried, exit) = match self.plan(&mut cx.assist()) {
                // SAFETY: the address is an entry of the page that the TLB has for `pc`.
                Plan::Enter(code) => unsafe { cx.enter(&self.stubs, code, left, attention) },
                Plan::Block => cx.assist().interpret(left, &AT_ONCE),
                Plan::Stretch(instructions) => cx.assist().interpret(left.min(instructions), attention),
            };
            if let Some(exit) = exit {
                return exit;
            }
            left = if attention.load(Relaxed) { 0 } else { left.saturating_sub(tried) };
        }
        Exit::Limit
    }

    #[inline]
    fn plan(&self, assist: &mut Assist) -> Plan {
        let offset = assist.hart.pc as usize % PAGE_BYTES;
        let entry =
            assist.shown_code().filter(|_| offset != STRADDLE).and_then(|code| self.entry(code, offset));
        entry.map_or_else(|| self.plan_slowly(assist, offset), Plan::Enter)
    }

    fn plan_slowly(&self, assist: &mut Assist, offset: usize) -> Plan {
        let Some(fetch) = assist.fetch() else { return Plan::Block };
        if let Some(code) = fetch.code {
            if instruction_bits(&self.page(code).source, offset).is_none() {
                return self.plan_straddle(assist, fetch.page, code);
            } else if let Some(entry) = self.entry(code, offset) {
                return Plan::Enter(entry);
            }
        }
        if !self.heat.visit(fetch.page, offset) {
            return Plan::Block;
        }
        let plan = match fetch.code {
            Some(code) => self.translate(code, offset),
            None => self.admit(assist, fetch.page, offset),
        };
        plan.unwrap_or_else(|Full| {
            self.is_full.store(true, Relaxed);
            Plan::Stretch(STRETCH_INSTRUCTIONS)
        })
    }

    /// The code for an instruction that straddles two pages leaves if it cannot go on, so it is never entered.
    fn plan_straddle(&self, assist: &mut Assist, page: PageNumber, code: Code) -> Plan {
        if self.entry(code, STRADDLE).is_none()
            && !assist.bus.is_rehearsal()
            && self.heat.visit(page, STRADDLE)
            && let Some(overhang) = assist.fetch_overhang()
            && let Some(mut store) = self.store.try_lock()
            && emit::translate_straddle(&mut store.arena, &self.stubs, self.page(code), overhang).is_err()
        {
            self.is_full.store(true, Relaxed);
        }
        Plan::Stretch(1)
    }

    /// Seals a page, and gives the TLB the record that matches its bytes.
    fn admit(&self, assist: &mut Assist, page: PageNumber, offset: usize) -> Result<Plan, Full> {
        if self.heat.is_waiting(page) {
            return Ok(Plan::Stretch(STRETCH_INSTRUCTIONS));
        }
        let Some(frame) = assist.bus.seal(page) else {
            if !assist.bus.is_rehearsal() {
                self.heat.put_off(page);
            }
            return Ok(Plan::Block);
        };
        let Some(code) = self.record_of(page, &frame.to_bytes(), assist.bus.is_rehearsal())? else {
            return Ok(Plan::Block);
        };
        assist.keep_code(code);
        if offset == STRADDLE {
            return Ok(Plan::Stretch(1));
        }
        self.entry(code, offset).map_or_else(|| self.translate(code, offset), |entry| Ok(Plan::Enter(entry)))
    }

    fn record_of(
        &self,
        page: PageNumber,
        source: &PageBytes,
        is_rehearsal: bool,
    ) -> Result<Option<Code>, Full> {
        let Some(mut store) = self.store.try_lock() else { return Ok(None) };
        match store.pages.get(&page) {
            Some(&code) if self.page(code).source == *source => return Ok(Some(code)),
            _ if is_rehearsal => return Ok(None),
            Some(_) => self.heat.put_off(page),
            None => {}
        }
        let code = Page::create(&mut store.arena, source, self.stubs.leave)?;
        store.pages.insert(page, code);
        Ok(Some(code))
    }

    fn translate(&self, code: Code, offset: usize) -> Result<Plan, Full> {
        if self.is_full.load(Relaxed) {
            return Err(Full);
        }
        if let Some(mut store) = self.store.try_lock() {
            emit::translate(&mut store.arena, &self.stubs, self.page(code), offset)?;
        }
        Ok(self.entry(code, offset).map_or(Plan::Block, Plan::Enter))
    }

    fn entry(&self, code: Code, offset: usize) -> Option<usize> {
        Some(self.page(code).entry(offset)).filter(|&entry| entry != self.stubs.leave)
    }

    fn page(&self, code: Code) -> &Page {
        // SAFETY: the code is of the generation that is held.
        unsafe { Page::at(code.0.get() as usize) }
    }
}

/// A number that no translator has had, so that a TLB cannot bring one's code to another.
fn new_generation() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Relaxed)
}
