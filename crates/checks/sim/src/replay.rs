//! The judge of chunks: each must do what the interpreter does if it runs all of them at the instant of the commit.
//!
//! The replay knows nothing of lines, footprints or proposals. It takes far pages from the [ledger](crate::ledger), and
//! leaves its own stores there. So a home that applies anything else is caught when the page is next used.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use spanvm_board::boot::Segment;
use spanvm_cpu::{Bus, Hart, Lookup, Tlb};
use spanvm_engine::CommittedChunk;
use spanvm_memory::{Frame, Pool};
use spanvm_units::{Access, GuestTime, NodeId, PageNumber};

use crate::ledger::Ledger;
use crate::{Frames, Violation, ensure};

pub(crate) struct Replayer {
    pool: Pool,
    tlb: Tlb,
    /// The pages that were loaded at boot. A chunk may use a translation until its shootdown has ended, so walks see these,
    /// and the guest checks its own shootdowns. It only ever takes rights away, and gives them back.
    loaded: BTreeMap<u64, Frame>,
}

struct Model<'a> {
    pool: &'a Pool,
    loaded: &'a BTreeMap<u64, Frame>,
    ledger: &'a Ledger,
    chunk: &'a CommittedChunk,
    used: BTreeMap<PageNumber, Frame>,
}

impl Replayer {
    pub fn new(segments: &[Segment]) -> Self {
        let pool = Pool::new(Frames::PLENTY, None).expect("the host has a few megabytes");
        let load = |segment: &Segment| {
            let frame = pool.allocate_zeroed();
            frame.write(0, &segment.bytes);
            (segment.address, frame)
        };
        Self {
            loaded: segments.iter().map(load).collect(),
            tlb: Tlb::with_most_entries(Frames::PLENTY),
            pool,
        }
    }

    pub fn replay(
        &mut self,
        node: NodeId,
        chunk: &CommittedChunk,
        ledger: &mut Ledger,
    ) -> Result<(), Violation> {
        let (hart, used) = self.interpret(chunk, ledger);
        let verdict = compare(node, chunk, &hart, &used, ledger);
        self.tlb.forget_all(None);
        used.into_values().for_each(|frame| self.pool.free(frame));
        verdict.map_err(|violation| {
            let CommittedChunk { epoch, before, after, .. } = chunk;
            let (vcpu, length, pc) = (before.id(), after.retired() - before.retired(), before.pc);
            Violation(format!(
                "vCPU {vcpu}'s chunk of {length} instructions from {pc:#x} in epoch {epoch}: {violation}"
            ))
        })
    }

    fn interpret(&mut self, chunk: &CommittedChunk, ledger: &Ledger) -> (Hart, BTreeMap<PageNumber, Frame>) {
        let mut model =
            Model { pool: &self.pool, loaded: &self.loaded, ledger, chunk, used: BTreeMap::new() };
        let (mut hart, mut last_left) = (chunk.before.clone(), 0);
        while let left @ 1.. = chunk.after.retired() - hart.retired()
            && left != std::mem::replace(&mut last_left, left)
        {
            spanvm_cpu::run(&mut hart, &mut self.tlb, &mut model, left, &AtomicBool::new(false));
        }
        (hart, model.used)
    }
}

fn compare(
    node: NodeId,
    chunk: &CommittedChunk,
    hart: &Hart,
    used: &BTreeMap<PageNumber, Frame>,
    ledger: &mut Ledger,
) -> Result<(), Violation> {
    let [has, due] = [&chunk.after, hart].map(|it| (it.retired(), it.pc, it.reservation(), it.x, it.f));
    ensure!(has == due, "it ends with\n{has:x?}, and its replay with\n{due:x?}");
    for near in &chunk.near {
        let (page, held) = (near.page, ledger.access_of(chunk.view, node, near.page));
        let due = used.get(&page).map_or(near.before, |frame| frame.to_bytes());
        ensure!(near.after == due, "near page {page} is not as its replay leaves it");
        let is_latest = near.before == due && ledger.latest(chunk.view, page) == Some(&due);
        let needed = if is_latest { Access::Read } else { Access::Write };
        ensure!(held >= Some(needed), "it needs {needed:?} of near page {page}, and its node has {held:?}");
    }
    let mut far = used.iter().filter(|(page, _)| chunk.near.iter().all(|near| near.page != **page));
    far.try_for_each(|(&page, frame)| ledger.check_far(node, chunk, page, &frame.to_bytes()))
}

impl Bus for Model<'_> {
    fn frame(&mut self, page: PageNumber, _: Access) -> Lookup {
        let near = self.chunk.near.iter().find(|near| near.page == page).map(|near| &near.before[..]);
        let Some(bytes) = near.or_else(|| self.ledger.latest(self.chunk.view, page)) else {
            return Lookup::NotRam;
        };
        Lookup::Writable(*self.used.entry(page).or_insert_with(|| {
            let frame = self.pool.allocate();
            frame.write(0, bytes);
            frame
        }))
    }

    fn table_frame(&mut self, page: PageNumber, _: Access) -> Lookup {
        self.loaded.get(&page.address()).map_or(Lookup::NotRam, |&frame| Lookup::Present(frame))
    }

    fn is_tentative(&self) -> bool {
        true
    }

    fn now(&self) -> GuestTime {
        GuestTime(0)
    }
}
