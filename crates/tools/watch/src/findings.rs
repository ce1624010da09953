//! `spanvm profile`'s answer: the nodes' profiles, summed and given names.
//!
//! Shares of nodes are of all their vCPUs' time. Shares of functions, instructions and pages are of the time that
//! is not idle, since a guest may have many more vCPUs than its job uses.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Formatter};
use std::time::Duration;

use serde::Serialize;
use spanvm_profile::{Cost, Count, Doing, MissKind, PageCost, Profile, Tally};
use spanvm_symbols::{Place, Symbols};
use spanvm_units::{NodeId, PageNumber, VcpuId};

use crate::FlameGraph;
use crate::diagnosis::Diagnosis;
use crate::words::{bytes, count, duration, percent, plural};

/// What was learnt from one node.
#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeProfile {
    /// Which.
    pub id: NodeId,
    /// How long it was watched.
    pub seconds: f64,
    /// Its events in that time.
    pub counts: Tally<Count>,
    /// Its vCPUs' time and misses.
    #[serde(flatten)]
    pub cost: Cost,
}

/// Where a guest's time went. Its JSON form is described in `docs/watching.md`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    seconds: f64,
    counts: Tally<Count>,
    #[serde(flatten)]
    pub(crate) total: Cost,
    pub(crate) nodes: Vec<NodeProfile>,
    vcpus: BTreeMap<VcpuId, Cost>,
    files: Vec<Named>,
    pub(crate) functions: Vec<Named>,
    instructions: Vec<Instruction>,
    pub(crate) pages: Vec<Page>,
    /// Every function, and not only the rows that are listed.
    #[serde(skip)]
    pub flame_graph: FlameGraph,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Named {
    pub name: String,
    #[serde(flatten)]
    pub cost: Cost,
}

#[derive(Clone, Debug, Serialize)]
struct Instruction {
    pc: String,
    #[serde(flatten)]
    place: Place,
    #[serde(flatten)]
    cost: Cost,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Page {
    pub address: String,
    virtual_address: Option<String>,
    lines: u32,
    data: Option<Place>,
    missed_by: Option<Place>,
    #[serde(flatten)]
    pub cost: Cost,
}

impl Findings {
    /// From the nodes and the sum of their profiles, with at most `rows` of each list.
    pub fn new(nodes: Vec<NodeProfile>, profile: &Profile, symbols: &mut Symbols, rows: usize) -> Self {
        let codes = profile.instructions.ranked();
        symbols.learn(codes.iter().map(|&(code, _)| code));
        let instructions = codes.into_iter().map(|(code, cost)| Instruction {
            pc: format!("{:#x}", code.pc),
            place: symbols.of_code(code),
            cost: cost.clone(),
        });
        let mut instructions: Vec<_> = instructions.collect();
        let files = sum_by(&instructions, rows, |place| place.file.clone());
        let functions = sum_by(&instructions, rows, |place| format!("{}  {}", place.file, place.symbol));
        let mut flame_graph = FlameGraph::default();
        instructions.iter().for_each(|each| flame_graph.add(&each.place, &each.cost));
        instructions.truncate(rows);
        let pages = profile.pages.ranked().into_iter().take(rows);
        Self {
            seconds: nodes.iter().map(|node| node.seconds).fold(0.0, f64::max),
            counts: nodes.iter().flat_map(|node| node.counts.iter()).collect(),
            total: profile.total(),
            nodes,
            vcpus: profile.vcpus.clone(),
            files,
            functions,
            instructions,
            flame_graph,
            pages: pages.map(|(page, cost)| Page::new(page, cost, symbols)).collect(),
        }
    }

    /// Why the guest was no faster, in one line.
    pub(crate) fn diagnosis(&self) -> String {
        let instructions = self.nodes.iter().map(|node| node.counts.get(Count::Instructions)).collect();
        let culprit = |doing| self.culprit(doing);
        Diagnosis { instructions, vcpus: self.vcpus.len(), nanos: &self.total.nanos, culprit: &culprit }
            .to_string()
    }

    /// The page or else the function that has a fifth or more of some kind of time. Idle vCPUs wait for whatever the others do.
    pub(crate) fn culprit(&self, doing: Doing) -> Option<String> {
        let nanos = |cost: &Cost| match doing {
            Doing::Idle => cost.nanos.total() - cost.nanos.get(Doing::Idle),
            _ => cost.nanos.get(doing),
        };
        let stands_out = |cost: &Cost| nanos(cost) > nanos(&self.total) / 5;
        let page = self.pages.first().filter(|page| doing == Doing::Page && stands_out(&page.cost));
        let function = self.functions.iter().max_by_key(|function| nanos(&function.cost));
        let function = function.filter(|function| stands_out(&function.cost));
        page.map(Page::description).or(function.map(|function| function.name.clone()))
    }

    /// A part of the time that was not idle.
    pub(crate) fn share(&self, nanos: u64) -> String {
        percent(nanos as f64 / (self.total.nanos.total() - self.total.nanos.get(Doing::Idle)).max(1) as f64)
    }

    /// Misses are sampled, so seeing none does not make them zero.
    pub(crate) fn miss_rate(&self, cost: &Cost) -> String {
        if cost.waits() == 0 { "·".into() } else { count(self.rate(cost.waits())) }
    }

    fn rate(&self, events: u64) -> f64 {
        events as f64 / self.seconds.max(f64::MIN_POSITIVE)
    }
}

fn sum_by(instructions: &[Instruction], rows: usize, name_of: impl Fn(&Place) -> String) -> Vec<Named> {
    let mut sums = BTreeMap::<String, Cost>::new();
    instructions.iter().for_each(|each| *sums.entry(name_of(&each.place)).or_default() += &each.cost);
    let mut sums: Vec<_> = sums.into_iter().map(|(name, cost)| Named { name, cost }).collect();
    sums.sort_by_key(|named| Reverse(named.cost.weight()));
    sums.truncate(rows);
    sums
}

impl Page {
    fn new(page: PageNumber, PageCost { cost, lines, culprit, .. }: &PageCost, symbols: &Symbols) -> Self {
        Self {
            address: format!("{:#x}", page.address()),
            virtual_address: culprit.and_then(|(_, address)| Some(format!("{:#x}", address?))),
            lines: lines.count_ones(),
            data: culprit.and_then(|(code, address)| symbols.of_data(page, code, address)),
            missed_by: culprit.map(|(code, _)| symbols.of_code(code)),
            cost: cost.clone(),
        }
    }

    /// What it holds, as far as that is known, and who misses it.
    pub fn description(&self) -> String {
        let data = self.data.as_ref().map(Place::to_string).or_else(|| self.virtual_address.clone());
        let code = self.missed_by.as_ref().map(Place::to_string).unwrap_or_default();
        format!("{}, by {code}", data.as_deref().unwrap_or("code or page table"))
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_rates(f)?;
        writeln!(f, "In short, {}", self.diagnosis())?;
        self.write_nodes(f)?;
        writeln!(f, "\nBelow, shares are of the time that is not idle.")?;
        self.write_costs(f, "file", self.files.iter().map(|file| (&file.cost, &file.name)))?;
        self.write_costs(f, "function", self.functions.iter().map(|each| (&each.cost, &each.name)))?;
        self.write_costs(f, "instruction", self.instructions.iter().map(|each| (&each.cost, &each.place)))?;
        self.write_pages(f)
    }
}

impl Findings {
    fn write_rates(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (vcpus, nodes) = (plural(self.vcpus.len(), "vCPU"), plural(self.nodes.len(), "node"));
        writeln!(f, "{vcpus} on {nodes}, for {:.1} s. Each second:", self.seconds)?;
        let rates = self.counts.iter().filter(|&(_, events)| events > 0).map(|(kind, events)| {
            match kind.name().strip_suffix("_bytes") {
                Some(lane) => format!("{} {lane}", bytes(self.rate(events))),
                None => format!("{} {}", count(self.rate(events)), kind.name().replace('_', " ")),
            }
        });
        rates.collect::<Vec<_>>().chunks(6).try_for_each(|line| writeln!(f, "  {}", line.join(", ")))?;
        let millions = self.counts.get(Count::Instructions).max(1) as f64 / 1e6;
        let kinds = self.total.misses.iter().map(|(kind, misses)| {
            format!("{} {}", count(misses as f64 / millions), format!("{kind:?}").to_lowercase())
        });
        let kinds = kinds.reduce(|list, kind| format!("{list}, {kind}")).unwrap_or_else(|| "none".into());
        writeln!(f, "Misses in a million instructions: {kinds}")
    }

    fn write_nodes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let heads: String = Doing::ALL.iter().map(|doing| format!("{:>9}", doing.name())).collect();
        writeln!(f, "\n{:>10}{heads}  misses/s  mean wait", "node")?;
        let nodes = self.nodes.iter().map(|node| (node.id.to_string(), &node.cost));
        for (name, cost) in nodes.chain([("all".into(), &self.total)]) {
            let shares = Doing::ALL.map(|doing| format!("{:>9}", percent(cost.nanos.share(doing)))).concat();
            writeln!(f, "{name:>10}{shares}{:>10}{:>11}", self.miss_rate(cost), mean_wait(cost))?;
        }
        Ok(())
    }

    fn write_costs<'a>(
        &self,
        f: &mut Formatter<'_>,
        what: &str,
        rows: impl Iterator<Item = (&'a Cost, impl fmt::Display)>,
    ) -> fmt::Result {
        writeln!(f, "\n   time running spinning    page   other  misses/s  writes  mean wait  {what}")?;
        for (cost, name) in rows {
            let named = [Doing::Running, Doing::Spinning, Doing::Page].map(|doing| cost.nanos.get(doing));
            let [all, running, spinning, page, other] = [
                cost.nanos.total(),
                named[0],
                named[1],
                named[2],
                named.into_iter().fold(cost.nanos.total(), u64::saturating_sub),
            ]
            .map(|nanos| self.share(nanos));
            writeln!(f, "{all:>7}{running:>8}{spinning:>9}{page:>8}{other:>8}{}  {name}", self.misses(cost))?;
        }
        Ok(())
    }

    fn write_pages(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "\n waited  misses/s  writes  mean wait  lines  {:<13}  what, and who misses it",
            "page"
        )?;
        for page @ Page { address, lines, cost, .. } in &self.pages {
            let (share, misses) = (self.share(cost.nanos.total()), self.misses(cost));
            writeln!(f, "{share:>7}{misses}{lines:>7}  {address:<13}  {}", page.description())?;
        }
        Ok(())
    }

    fn misses(&self, cost: &Cost) -> String {
        let writes = percent(cost.misses.get(MissKind::Write) as f64 / cost.waits().max(1) as f64);
        format!("{:>10}{writes:>8}{:>11}", self.miss_rate(cost), mean_wait(cost))
    }
}

pub(crate) fn mean_wait(cost: &Cost) -> String {
    let nanos = cost.nanos.get(Doing::Page).checked_div(cost.waits()).filter(|&nanos| nanos > 0);
    nanos.map_or("·".into(), |nanos| duration(Duration::from_nanos(nanos)))
}
