//! What was seen of one storm, and the figures that follow from it.
//!
//! Every time is the host's. A fault's wait cannot be seen from outside, so the guest counts it in ticks of its
//! timer, and its pulses say what a tick was worth on the host.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::CALM;
use crate::toy::Line;

/// Throughput is back when it has been for this long.
const WINDOW: Duration = Duration::from_secs(1);

pub(super) struct Record {
    pub nodes: usize,
    pub survivors: usize,
    pub fault_at: Instant,
    /// When every page had been read.
    pub read_at: Instant,
    pub protected_at: Instant,
    pub lines: Vec<Line>,
    pub narration: String,
}

/// The guest's count of steps, a step being one page written or checked.
#[derive(Clone, Copy)]
struct Pulse {
    at: Instant,
    steps: u64,
    guest_time: Duration,
}

impl Record {
    /// Less is better in all of them.
    pub fn figures(&self) -> Result<Vec<(&'static str, f64)>> {
        self.check_history()?;
        let since_fault = |time: Instant| (time - self.fault_at).as_secs_f64();
        let (filled, resumed) = (self.first("calm")?.at, self.first("reading")?.at);
        Ok(vec![
            ("pause_s", since_fault(resumed)),
            ("work_lost_s", self.work_lost().context("no pulse came before the fault")?.as_secs_f64()),
            ("work_redone_s", self.work_redone_s().context("no rollback was reported")?),
            ("fault_p50_ms", self.wait_ms("median_ns")?),
            ("fault_p99_ms", self.wait_ms("p99_ns")?),
            ("fault_most_ms", self.wait_ms("most_ns")?),
            ("false_evictions", (self.nodes - 1 - self.survivors) as f64),
            ("fill_s", (filled - self.lines[0].at).as_secs_f64()),
            ("read_s", since_fault(self.read_at)),
            ("throughput_back_s", self.recovered_at().map_or(f64::INFINITY, since_fault)),
            ("protection_back_s", since_fault(self.protected_at)),
        ])
    }

    fn check_history(&self) -> Result<()> {
        let numbers = self.lines.iter().filter_map(|line| line.text.split(' ').nth(1)?.parse::<u64>().ok());
        ensure!(numbers.zip(1..).all(|(number, due)| number == due), "a line was lost or repeated");
        ensure!(pulses(&self.lines).is_sorted_by_key(|pulse| pulse.steps), "work that was seen was undone");
        Ok(())
    }

    /// The end of the first window after the storm with 90% of the steps per second from before the fault.
    pub fn recovered_at(&self) -> Option<Instant> {
        let pulses = pulses(&self.lines);
        let before = self.before_fault(&pulses);
        let calm = &before[before.partition_point(|pulse| pulse.at < self.fault_at - CALM)..];
        let earlier = rate(calm.first()?, calm.last()?);
        let after = &pulses[pulses.partition_point(|pulse| pulse.at < self.read_at)..];
        after.iter().find_map(|start| {
            let end = after.iter().find(|end| end.at >= start.at + WINDOW)?;
            (rate(start, end) >= 0.9 * earlier).then_some(end.at)
        })
    }

    fn before_fault<'a>(&self, pulses: &'a [Pulse]) -> &'a [Pulse] {
        &pulses[..pulses.partition_point(|pulse| pulse.at < self.fault_at)]
    }

    /// How old the checkpoint was at the fault, at the most: it holds the last pulse that had arrived. The
    /// pulse that came soonest after it was printed relates the two clocks.
    fn work_lost(&self) -> Option<Duration> {
        let pulses = pulses(&self.lines);
        let before = self.before_fault(&pulses);
        let guest_zero = before.iter().map(|pulse| pulse.at - pulse.guest_time).min()?;
        Some(self.fault_at - (guest_zero + before.last()?.guest_time))
    }

    /// By spanvm's own account. The survivors run on until they notice, and that is undone as well.
    fn work_redone_s(&self) -> Option<f64> {
        self.narration.split_once(" s of work")?.0.rsplit(' ').next()?.parse().ok()
    }

    fn wait_ms(&self, key: &str) -> Result<f64> {
        let resumed = self.first("reading")?.at;
        let pulses = pulses(&self.lines);
        let (first, last) =
            pulses.iter().find(|pulse| pulse.at >= resumed).zip(pulses.last()).context("it had no pulse")?;
        let stretch = (last.at - first.at).div_duration_f64(last.guest_time - first.guest_time);
        Ok(self.first("latency")?.number(key)? / 1e6 * stretch.max(1.0))
    }

    fn first(&self, word: &str) -> Result<&Line> {
        self.lines
            .iter()
            .find(|line| line.text.starts_with(word))
            .with_context(|| format!("no `{word}` came"))
    }
}

fn pulses(lines: &[Line]) -> Vec<Pulse> {
    let pulse = |line: &Line| {
        let guest_time = Duration::from_micros(whole(line, "time_us")?);
        Some(Pulse { at: line.at, steps: whole(line, "steps")?, guest_time })
    };
    lines.iter().filter_map(pulse).collect()
}

fn rate(start: &Pulse, end: &Pulse) -> f64 {
    (end.steps - start.steps) as f64 / (end.at - start.at).as_secs_f64()
}

fn whole(line: &Line, key: &str) -> Option<u64> {
    line.number(key).ok().map(|number| number as u64)
}
