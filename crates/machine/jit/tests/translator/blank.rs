//! Translated code skips stores of zeros only in the page that its bus has just called blank, and only in that run.

use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Bus, Exit, Lookup};
use spanvm_jit::{Options, Translator};
use spanvm_memory::Frame;
use spanvm_units::{Access, GuestTime, PAGE_BYTES, PageNumber, RAM_BASE};

use crate::fences::Sealing;
use crate::machine::{Machine, page};

const DATA: u64 = RAM_BASE + (1 << 20);

/// It calls one page blank whatever that holds, so a skipped store shows.
struct Claiming {
    ram: Sealing,
    blank: Option<PageNumber>,
    claims: usize,
}

impl Bus for Claiming {
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        self.ram.frame(page, access)
    }

    fn is_blank(&mut self, page: PageNumber) -> Option<bool> {
        self.claims += usize::from(self.blank == Some(page));
        Some(self.blank == Some(page))
    }

    fn seal(&mut self, page: PageNumber) -> Option<Frame> {
        self.ram.seal(page)
    }

    fn now(&self) -> GuestTime {
        self.ram.now()
    }
}

#[test]
fn a_page_is_taken_for_blank_only_while_the_bus_vouches_for_it() {
    for pages in [1, 2] {
        let Machine { mut hart, mut tlb, ram } = Machine::with_program(&format!(
            "1: li t0, {DATA}; li t1, {DATA} + {pages} * 4096
             2: cbo.zero (t0); addi t0, t0, 64; bne t0, t1, 2b
                ecall; j 1b"
        ));
        let translator = Translator::new(Options::default()).unwrap();
        let mut bus = Claiming { ram: Sealing(ram), blank: None, claims: 0 };
        for is_claimed in [false, true].repeat(100) {
            (bus.blank, bus.claims) = (is_claimed.then(|| page(DATA)), 0);
            bus.ram.0.write(DATA, &vec![1; pages * PAGE_BYTES]);
            tlb.forget(page(DATA), None);
            assert_eq!(
                translator.run(&mut hart, &mut tlb, &mut bus, u64::MAX, &AtomicBool::new(false)),
                Exit::Sbi
            );
            hart.complete_sbi(0, 0);
            assert_eq!(bus.ram.0.page_contents(page(DATA)), [u8::from(is_claimed); PAGE_BYTES]);
            assert_eq!(bus.ram.0.page_contents(page(DATA).next()), [0; PAGE_BYTES]);
        }
        assert!(bus.claims <= 2, "the bus was asked {} times about one page", bus.claims);
    }
}
