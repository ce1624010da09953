//! What a slice does under [leases](super::extents): it skips clears, reads one frame of zeros, and writes *drafts*.
//!
//! A draft is a frame that stands for a page until the slice ends, and that no cache or directory knows of. Then one that is unchanged is dropped,
//! those that repeat one line go home as a run, and any other goes whole. So a cut finds nothing to write back.
//! A vCPU that goes on filling in order pays for those with [credit](super::credit), so new memory is written with no request, copy or chunk.
//! A page that has gone home is not drafted again, but for the last. It is missed like any other, which ends the lease.

use std::sync::LazyLock;

use spanvm_coherence::{Extent, LeaseUse};
use spanvm_cpu::Lookup;
use spanvm_memory::{Compressor, Frame, LineWords, PageBytes};
use spanvm_planted::planted;
use spanvm_policy::lease_ahead::{Drafting, Terms};
use spanvm_policy::{Heuristic, Tally};
use spanvm_profile::Count;
use spanvm_units::{Access, LINE_BYTES, PAGE_BYTES, PageNumber};

use super::Call;
use super::extents::MOST_EXTENT_PAGES;
use super::shard::OWN_MESSAGE;
use crate::Handover;
use crate::node::LocalNode;
use crate::wire::{Content, Draft, Message};

/// A slice ends at any of these. So many drafts stay in a core's cache.
const MOST_DRAFTS: usize = 64;
const MOST_EXTENTS: usize = 64;
const MOST_BLANK_PAGES: usize = 1024;

/// No TLB may write it.
static ZEROS: LazyLock<Frame> = LazyLock::new(Frame::leak);

/// What has been done under a sole lease.
#[derive(Default)]
pub(super) struct Sheet {
    /// A bit for each page that has gone home.
    sent: [u64; MOST_EXTENT_PAGES as usize / 64],
    /// The page that was drafted last, as the home has it, unless that is zero. A slice may end in the middle of a page.
    last: Option<(PageNumber, Box<PageBytes>)>,
    drafting: Drafting,
}

/// The leases that a slice uses. They must be [ended](Call::end_leases) with it.
#[derive(Default)]
pub(crate) struct SliceLeases {
    uses: Vec<Use>,
    drafts: usize,
    /// The pages that the TLB has been given.
    pub mapped: Vec<PageNumber>,
    /// The page that was last called missing, if that was for want of an answer, of room in this slice, or of credit.
    pub blocked: Option<PageNumber>,
    pub lacks_credit: bool,
}

struct Use {
    extent: Extent,
    /// If the lease is sole.
    sheet: Option<Sheet>,
    drafts: Vec<(PageNumber, Frame)>,
    /// For how many of those credit has been spent.
    paid: usize,
}

enum Found<'a> {
    Use(&'a mut Use),
    /// The vCPU must try again in its next slice.
    Blocked,
    Nothing,
}

impl Sheet {
    /// A borrower sees no clears, since its lender has the kernel.
    pub fn new(node: &LocalNode) -> Self {
        let mut sheet = Self::default();
        if node.is_borrower() {
            sheet.drafting.on_clear();
        }
        sheet
    }

    pub fn is_written(&self) -> bool {
        self.sent.iter().any(|&bits| bits != 0)
    }

    fn place(page: PageNumber) -> (usize, u64) {
        (page.index() % MOST_EXTENT_PAGES as usize / 64, 1 << (page.0 % 64))
    }

    fn has_sent(&self, page: PageNumber) -> bool {
        let (word, bit) = Self::place(page);
        self.sent[word] & bit != 0
    }

    fn last_if(&self, page: PageNumber) -> Option<&PageBytes> {
        self.last.as_ref().filter(|(last, _)| *last == page).map(|(_, bytes)| &**bytes)
    }

    /// Whether to draft a page, after this draft of the slice. Only the home has the content of most pages that have been sent.
    fn terms_for(&self, page: PageNumber, previous: Option<Frame>, drafting: &mut Drafting) -> Terms {
        if self.last_if(page).is_some() {
            return drafting.on_return(page);
        } else if self.has_sent(page) && !planted("sent-draft-taken-for-blank") {
            return Terms::Refused;
        }
        let follows_mixed = match previous {
            Some(frame) => frame.repeated_line().is_none(),
            None => self.last.as_ref().is_some_and(|(_, bytes)| {
                !bytes.as_chunks::<LINE_BYTES>().0.windows(2).all(|it| it[0] == it[1])
            }),
        };
        drafting.on_page(page, follows_mixed)
    }
}

impl Use {
    fn draft_of(&self, page: PageNumber) -> Option<Frame> {
        self.drafts.iter().rev().find_map(|&(drafted, frame)| (drafted == page).then_some(frame))
    }
}

impl Call<'_> {
    /// Says whether a page holds only zeros, and will until the slice ends or maps it. With no answer, the page is [blocked](SliceLeases::blocked).
    pub fn is_blank(&mut self, page: PageNumber, leases: &mut SliceLeases) -> Option<bool> {
        let node = self.node;
        if self.memory.common.extents.is_closed(page) {
            return Some(false);
        }
        match node.policy.uses(Heuristic::Drafts) {
            // The lease should then pass to the node that runs the program.
            true if node.is_lender() => self.guess_at_lease(page, Access::Write),
            true => self.ask_for_lease(page, Access::Write),
            false => self.ask_for_lease(page, Access::Read),
        }
        let is_blank = match self.find_use(page, leases) {
            Found::Use(used) => {
                let is_drafted = used.draft_of(page).is_some() && !planted("clear-of-draft-skipped");
                used.sheet.iter_mut().for_each(|sheet| sheet.drafting.on_clear());
                !is_drafted && !used.sheet.as_ref().is_some_and(|sheet| sheet.has_sent(page))
            }
            Found::Blocked => return None,
            Found::Nothing => false,
        };
        if is_blank {
            node.count(Count::SkippedClears, 1);
            node.cx.host.record_blank(node.view.id, node.epoch, page);
        }
        Some(is_blank)
    }

    /// A page for the slice's TLB, if a lease serves it. If it is missing, it is [blocked](SliceLeases::blocked).
    pub fn map_leased(
        &mut self,
        page: PageNumber,
        access: Access,
        leases: &mut SliceLeases,
    ) -> Option<Lookup> {
        let (node, has_room) =
            (self.node, leases.drafts < MOST_DRAFTS && leases.mapped.len() < MOST_BLANK_PAGES);
        let lookup = match self.find_use(page, leases) {
            Found::Nothing => return None,
            Found::Blocked => return Some(Lookup::Missing),
            Found::Use(Use { sheet: None, .. }) if access == Access::Write => return None,
            Found::Use(used) if let Some(frame) = used.draft_of(page) => {
                return Some(Lookup::Writable(frame));
            }
            Found::Use(_) if !has_room => {
                (leases.blocked, leases.lacks_credit) = (Some(page), false);
                return Some(Lookup::Missing);
            }
            Found::Use(Use { sheet: None, .. }) => {
                node.count(Count::BlankReads, 1);
                node.cx.host.record_blank(node.view.id, node.epoch, page);
                Lookup::Present(*ZEROS)
            }
            Found::Use(Use { sheet: Some(sheet), drafts, paid, extent }) => {
                let mut drafting = sheet.drafting;
                let terms = sheet.terms_for(page, drafts.last().map(|&(_, frame)| frame), &mut drafting);
                if terms == Terms::OnCredit && !self.spend_credit(extent.home) {
                    (leases.blocked, leases.lacks_credit) = (Some(page), true);
                    return Some(Lookup::Missing);
                }
                (sheet.drafting, *paid) = (drafting, *paid + usize::from(terms == Terms::OnCredit));
                if terms == Terms::Refused || node.cx.pool.is_exhausted() {
                    return None;
                }
                let frame = self.begin_draft(page, sheet);
                drafts.push((page, frame));
                leases.drafts += 1;
                Lookup::Writable(frame)
            }
        };
        leases.mapped.push(page);
        Some(lookup)
    }

    /// Ends a slice's use of its leases, once its TLB has forgotten the [mapped](SliceLeases::mapped) pages.
    pub fn end_leases(&mut self, leases: SliceLeases) {
        assert!(leases.mapped.is_empty(), "no TLB keeps a page that a lease has served");
        for Use { extent, mut sheet, drafts, paid } in leases.uses {
            if let Some(sheet) = sheet.as_mut().filter(|_| !drafts.is_empty()) {
                self.send_drafts(sheet, drafts, paid);
            }
            self.end_lease_use(extent, sheet);
        }
    }

    fn find_use<'a>(&mut self, page: PageNumber, leases: &'a mut SliceLeases) -> Found<'a> {
        let extent = self.memory.common.extents.around(self.node, page);
        if let Some(position) = leases.uses.iter().rposition(|used| used.extent == extent) {
            return Found::Use(&mut leases.uses[position]);
        }
        match (leases.uses.len() < MOST_EXTENTS).then(|| self.begin_lease_use(extent)) {
            Some((LeaseUse::Denied, _)) => Found::Nothing,
            Some((LeaseUse::Begun(_), sheet)) => {
                leases.uses.push(Use { extent, sheet, drafts: Vec::new(), paid: 0 });
                Found::Use(leases.uses.last_mut().expect("it was just added"))
            }
            Some((LeaseUse::Awaited, _)) | None => {
                (leases.blocked, leases.lacks_credit) = (Some(page), false);
                Found::Blocked
            }
        }
    }

    /// A frame with a page's content.
    fn begin_draft(&mut self, page: PageNumber, sheet: &Sheet) -> Frame {
        let node = self.node;
        let frame = node.cx.pool.allocate();
        frame.write(0, sheet.last_if(page).unwrap_or(&[0; PAGE_BYTES]));
        node.count(Count::Drafts, 1);
        self.record_draft(page, Some(Access::Write), frame);
        frame
    }

    fn send_drafts(&mut self, sheet: &mut Sheet, mut drafts: Vec<(PageNumber, Frame)>, paid: usize) {
        let (last, _) = *drafts.last().expect("there is a draft");
        let (mut run, mut mixed_pages, mut kept) = (None, 0, None);
        drafts.sort_unstable_by_key(|&(page, _)| page);
        for (page, frame) in drafts {
            self.record_draft(page, None, frame);
            let line = frame.repeated_line();
            let is_changed = match sheet.last_if(page) {
                Some(before) => frame.to_bytes() != *before,
                None => line != Some(Default::default()),
            };
            if is_changed {
                let (word, bit) = Sheet::place(page);
                sheet.sent[word] |= bit;
                mixed_pages += usize::from(line.is_none());
                self.add_to_run(&mut run, page, frame, line, mixed_pages <= paid);
            }
            if page == last && sheet.has_sent(page) {
                kept = Some((page, Box::new(frame.to_bytes())));
            }
            self.node.cx.pool.free(frame);
        }
        run.inspect(|&(first, draft)| self.send_draft(first, draft));
        sheet.last = kept;
        sheet.drafting.on_slice(mixed_pages.saturating_sub(paid));
        if paid > 0 {
            self.node.count(Count::FilledPages, paid as u64);
            self.node.policy.placer.on_timesheet(Tally { filled_pages: paid as u64, ..Tally::default() });
        }
    }

    /// Sends the run if the page does not continue it, and the page too if it begins none.
    fn add_to_run(
        &mut self,
        run: &mut Option<(PageNumber, Draft<'static>)>,
        page: PageNumber,
        frame: Frame,
        repeated: Option<LineWords>,
        is_paid: bool,
    ) {
        if let Some((first, Draft::Run { pages, line })) = run
            && first.0 + u32::from(*pages) == page.0
            && (Some(*line) == repeated || repeated.is_some() && planted("run-of-unlike-pages"))
        {
            *pages += 1;
            return;
        }
        let next = repeated.map(|line| (page, Draft::Run { pages: 1, line }));
        std::mem::replace(run, next).inspect(|&(first, draft)| self.send_draft(first, draft));
        if repeated.is_none() {
            let compressor = &mut Compressor::default();
            self.send_draft(page, Draft::Page { content: Content::of(Some(frame), compressor), is_paid });
        }
    }

    fn send_draft(&mut self, first: PageNumber, draft: Draft) {
        let node = self.node;
        match draft {
            Draft::Run { pages, .. } => node.count(Count::RepeatedPages, pages.into()),
            Draft::Page { .. } => node.count(Count::WriteBacks, 1),
        }
        match node.view.home_of(first) {
            home if home == node.id => self.handle_draft(home, node.epoch, first, draft).expect(OWN_MESSAGE),
            home => node.send(home, Message::Draft(first, draft)),
        }
    }

    fn record_draft(&self, page: PageNumber, access: Option<Access>, frame: Frame) {
        let node = self.node;
        node.cx.host.record_handover(Handover { view: node.view.id, epoch: node.epoch, page, access, frame });
    }
}
