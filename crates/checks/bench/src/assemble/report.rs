//! The figures that come of one job's runs.
//!
//! A time is unknown unless every run behind it counts, and so is every ratio that has it.

use std::collections::BTreeMap;

use super::options::{Options, Setup};
use crate::figures::{Figures, median};
use crate::spanvm::Summary;
use crate::workload::Workload;

pub(super) struct Report<'a> {
    pub options: &'a Options,
    pub job: Workload,
    pub guest_mib: u64,
    pub summaries: &'a BTreeMap<Setup, Vec<Summary>>,
    pub busiest_node_shares: &'a BTreeMap<Setup, Vec<f64>>,
    pub qemu_seconds: &'a [f64],
}

impl Report<'_> {
    pub fn write(&self, figures: &mut Figures) {
        let job = self.job;
        figures.set(format!("{job}_guest_mib"), self.guest_mib);
        figures.set(
            format!("{job}_node_memory_mib"),
            self.options.node_memory_mib(self.options.main_setup(), self.guest_mib),
        );
        for (&setup, runs) in self.summaries.iter().filter(|(_, runs)| !runs.is_empty()) {
            self.describe_runs(setup, runs, figures);
        }
        if !self.qemu_seconds.is_empty() {
            figures.measure_times(&format!("{job}_qemu"), self.qemu_seconds);
        }
        if self.options.times_qemu(job) {
            self.summaries.keys().for_each(|&setup| self.compare_with_qemu(setup, figures));
        }
        // The counter is there to be right. The worst of the three assemblers is what counts.
        if job != Workload::Kmers {
            self.compare_setups(figures);
        } else if let Some((halved, whole)) = self.seconds(Setup::Halved).zip(self.seconds(Setup::Tight)) {
            figures.measure("ten_vs_five_nodes", halved / whole);
        }
        for (&setup, shares) in self.busiest_node_shares {
            figures.measure(format!("{job}_{setup}_busiest_node_share"), self.median_of_all(shares));
            if setup == Setup::Tight && matches!(job, Workload::Idba | Workload::Abyss) {
                figures.keep_worst("busiest_node_share", self.median_of_all(shares), f64::max);
            }
        }
    }

    fn describe_runs(&self, setup: Setup, runs: &[Summary], figures: &mut Figures) {
        let name = format!("{}_{setup}", self.job);
        figures.measure_times(&name, &Vec::from_iter(runs.iter().map(|run| run.job_seconds)));
        let misses = median(runs.iter().map(Summary::misses_per_million));
        figures.measure(format!("{name}_misses_per_million"), misses);
        let mut counts = BTreeMap::<_, Vec<f64>>::new();
        for (count, value) in runs.iter().flat_map(Summary::counts) {
            counts.entry(count).or_default().push(value as f64);
        }
        for (count, values) in counts {
            figures.set(format!("{name}_{count}"), median(values) as u64);
        }
        figures.set(format!("{name}_peak_spilled_bytes"), runs.iter().map(Summary::spilled_bytes).max());
        let resident_mib = runs.iter().flat_map(Summary::resident_mib).max().unwrap_or(0);
        figures.set(format!("{name}_peak_resident_mib"), resident_mib);
        if let Some(cap_mib) = self.options.node_memory_mib(setup, self.guest_mib) {
            figures.keep_worst("resident_beyond_cap_mib", resident_mib as f64 - cap_mib as f64, f64::max);
        }
    }

    fn compare_with_qemu(&self, setup: Setup, figures: &mut Figures) {
        let case = match setup {
            Setup::Delayed | Setup::Tight => format!("_{setup}"),
            _ if setup == self.options.main_setup() => String::new(),
            _ => return,
        };
        let ratio = self.seconds(setup).expect("it is wanted") / self.median_of_all(self.qemu_seconds);
        figures.measure(format!("{}{case}_vs_qemu", self.job), ratio);
        let is_large = self.options.is_large();
        if self.job != Workload::Kmers {
            let overall = if is_large { "large" } else { "worst" };
            figures.keep_worst(&format!("{overall}{case}_vs_qemu"), ratio, f64::max);
        } else if is_large && setup == Setup::Tight {
            figures.measure("large_kmers_vs_qemu", ratio);
        }
    }

    fn compare_setups(&self, figures: &mut Figures) {
        let Some(main) = self.seconds(self.options.main_setup()) else { return };
        if let Some(one_node) = self.seconds(Setup::OneNode) {
            figures.keep_worst("worst_speedup_vs_one_node", one_node / main, f64::min);
        }
        if let Some((protected, unprotected)) =
            self.seconds(Setup::Protected).zip(self.seconds(Setup::Unprotected))
        {
            figures.keep_worst("protection_cost", protected / unprotected, f64::max);
        }
        if let Some(durable) = self.seconds(Setup::Durable) {
            figures.keep_worst("durable_cost", durable / main, f64::max);
        }
        if let Some(crashed) = self.seconds(Setup::Crash) {
            figures.keep_worst("crash_cost_s", crashed - main, f64::max);
        }
    }

    /// Nothing, if the setup is not wanted.
    fn seconds(&self, setup: Setup) -> Option<f64> {
        let runs = self.summaries.get(&setup)?;
        Some(self.median_of_all(&Vec::from_iter(runs.iter().map(|run| run.job_seconds))))
    }

    fn median_of_all(&self, values: &[f64]) -> f64 {
        if values.len() == self.options.flags.runs as usize {
            median(values.iter().copied())
        } else {
            f64::NAN
        }
    }
}
