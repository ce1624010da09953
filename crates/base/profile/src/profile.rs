//! Samples, and their sums by vCPU, by instruction and by page.
//!
//! Every sample is in the sum of its vCPU, so those sums are whole. The other two tables are bounded.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::ops::AddAssign;

use rustc_hash::FxHasher;
use serde::{Deserialize, Serialize};
use spanvm_units::{PAGE_BYTES, PageNumber, VcpuId};

use crate::{Heaviest, Tally};

const MOST_INSTRUCTIONS: usize = 1 << 14;
const MOST_PAGES: usize = 1 << 15;
const LINE_BYTES: u64 = 64;

/// What a vCPU is doing. It is always doing exactly one of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doing {
    /// A worker has it out of its slot.
    Running,
    /// It runs, or could, but its last instruction said that it waits for another: `pause` or `wrs`.
    Spinning,
    /// It waits for a page.
    Page,
    /// It waits for a cut, for the vCPUs to move, or for a view.
    Epoch,
    /// It waits for other vCPUs to do its fence.
    Fence,
    /// It waits for a device, or for the answer to an SBI call.
    Device,
    /// It could run, and waits for a worker.
    Core,
    /// The guest has nothing for it to do.
    Idle,
}

/// Why a vCPU stopped for a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissKind {
    /// It had to wait for a page to read.
    Read,
    /// It had to wait for a page to write.
    Write,
    /// Its own node could give it the page at once.
    Local,
}

/// Stands for the content of a page of code, which tells what file it came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CodePage(u64);

/// An instruction of the guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Code {
    /// Its virtual address.
    pub pc: u64,
    /// Whether it ran in user mode.
    pub is_user: bool,
    /// For user code, its page, if the vCPU had that.
    pub page: Option<CodePage>,
}

/// What an instruction missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    /// The page.
    pub page: PageNumber,
    /// The virtual address in it, unless the page is wanted for a fetch or a page walk.
    pub address: Option<u64>,
}

/// What one sample stands for.
#[derive(Clone, Copy, Debug)]
pub enum Weight {
    /// So many nanoseconds.
    Time(Doing, u64),
    /// So many misses.
    Misses(MissKind, u64),
}

/// One look at one vCPU.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Which.
    pub vcpu: VcpuId,
    /// What it stands for.
    pub weight: Weight,
    /// Where it is, unless it is idle or nobody asked.
    pub code: Option<Code>,
    /// What it has missed.
    pub target: Option<Target>,
}

/// A sum of samples.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// Time.
    pub nanos: Tally<Doing>,
    /// Misses.
    pub misses: Tally<MissKind>,
}

/// The sum for one page.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PageCost {
    /// Its misses, and the time spent waiting for it.
    pub cost: Cost,
    /// A bit for each 64 bytes in which it was missed. One suggests true sharing, and many suggest false.
    pub lines: u64,
    /// The instruction and address that miss it most, if any does so more than all others together.
    pub culprit: Option<(Code, Option<u64>)>,
    /// The culprit's lead, in Boyer and Moore's majority vote.
    lead: u64,
}

/// Where time went, and what was missed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Profile {
    /// By vCPU.
    pub vcpus: BTreeMap<VcpuId, Cost>,
    /// By instruction.
    pub instructions: Heaviest<Code, Cost, MOST_INSTRUCTIONS>,
    /// By page.
    pub pages: Heaviest<PageNumber, PageCost, MOST_PAGES>,
}

impl Doing {
    /// Every kind.
    pub const ALL: [Self; 8] = [
        Self::Running,
        Self::Spinning,
        Self::Page,
        Self::Epoch,
        Self::Fence,
        Self::Device,
        Self::Core,
        Self::Idle,
    ];

    /// One word for it.
    pub const fn name(self) -> &'static str {
        ["running", "spinning", "page", "epoch", "fence", "device", "core", "idle"][self as usize]
    }
}

impl CodePage {
    /// For a page whose 64-bit word at each offset is this. The first of each line is enough to tell code apart.
    pub fn of(word_at: impl Fn(usize) -> u64) -> Self {
        let mut hasher = FxHasher::default();
        (0..PAGE_BYTES).step_by(LINE_BYTES as usize).for_each(|offset| hasher.write_u64(word_at(offset)));
        Self(hasher.finish())
    }
}

impl Cost {
    /// The misses that had to wait.
    pub fn waits(&self) -> u64 {
        self.misses.total() - self.misses.get(MissKind::Local)
    }

    /// What costs are ranked by: time, and then misses.
    pub fn weight(&self) -> (u64, u64) {
        (self.nanos.total(), self.misses.total())
    }

    fn add(&mut self, weight: Weight) {
        match weight {
            Weight::Time(doing, nanos) => self.nanos.add(doing, nanos),
            Weight::Misses(kind, count) => self.misses.add(kind, count),
        }
    }
}

impl PageCost {
    fn vote(&mut self, culprit: Option<(Code, Option<u64>)>, votes: u64) {
        if self.culprit.map(|(code, _)| code) == culprit.map(|(code, _)| code) {
            self.lead = self.lead.saturating_add(votes);
        } else {
            self.culprit = if votes > self.lead { culprit } else { self.culprit };
            self.lead = self.lead.abs_diff(votes);
        }
    }
}

impl Profile {
    /// Adds a sample.
    pub fn add(&mut self, Sample { vcpu, weight, code, target }: Sample) {
        self.vcpus.entry(vcpu).or_default().add(weight);
        let Some(code) = code else { return };
        self.instructions.entry(code).add(weight);
        if let Some(Target { page, address }) = target {
            let page = self.pages.entry(page);
            page.cost.add(weight);
            page.lines |= address.map_or(0, |address| 1 << (address % PAGE_BYTES as u64 / LINE_BYTES));
            page.vote(Some((code, address)), 1);
        }
    }

    /// The sum over all vCPUs.
    pub fn total(&self) -> Cost {
        let mut total = Cost::default();
        self.vcpus.values().for_each(|cost| total += cost);
        total
    }
}

impl AddAssign<&Self> for Cost {
    fn add_assign(&mut self, other: &Self) {
        self.nanos += &other.nanos;
        self.misses += &other.misses;
    }
}

impl AddAssign<&Self> for Profile {
    fn add_assign(&mut self, other: &Self) {
        other.vcpus.iter().for_each(|(&vcpu, cost)| *self.vcpus.entry(vcpu).or_default() += cost);
        for (code, cost) in other.instructions.ranked() {
            *self.instructions.entry(code) += cost;
        }
        for (page, theirs) in other.pages.ranked() {
            let ours = self.pages.entry(page);
            ours.cost += &theirs.cost;
            ours.lines |= theirs.lines;
            ours.vote(theirs.culprit, theirs.lead);
        }
    }
}

impl AsRef<Self> for Cost {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl AsRef<Cost> for PageCost {
    fn as_ref(&self) -> &Cost {
        &self.cost
    }
}
