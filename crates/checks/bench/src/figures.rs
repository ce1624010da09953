//! What a benchmark reports: one flat set of named figures.
//!
//! A figure that rests on a failed run is NaN on its way here, and is printed as `null`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde_json::Value;

/// A benchmark's figures, by name.
#[derive(Debug, Default)]
pub struct Figures {
    values: BTreeMap<String, Value>,
    failures: Vec<String>,
}

impl Figures {
    /// Prints a benchmark's seed, so that a run which fails can be repeated, and begins its figures.
    pub fn announce(seed: u64, runs: u32) -> Self {
        eprintln!("seed {seed}");
        let mut figures = Self::default();
        figures.set("seed", seed);
        figures.set("runs", runs);
        figures
    }

    /// Records a setting or a count.
    pub fn set(&mut self, name: impl Into<String>, value: impl Into<Value>) {
        self.values.insert(name.into(), value.into());
    }

    /// Records a measurement, to three decimal places.
    pub fn measure(&mut self, name: impl Into<String>, value: f64) {
        self.set(name, (value * 1000.0).round() / 1000.0);
    }

    /// Records the median of some times as `NAME_s`, and the longest as `NAME_worst_s`.
    pub fn measure_times(&mut self, name: &str, seconds: &[f64]) {
        self.measure(format!("{name}_s"), median(seconds.iter().copied()));
        self.measure(format!("{name}_worst_s"), seconds.iter().copied().fold(0.0, f64::max));
    }

    /// Records a measurement if it is the first of its name, or if `worse` picks it over the one there. One that
    /// is unknown is the worst of all.
    pub fn keep_worst(&mut self, name: &str, value: f64, worse: fn(f64, f64) -> f64) {
        let worst = match self.values.get(name).map(Value::as_f64) {
            None => value,
            Some(Some(so_far)) if !value.is_nan() => worse(so_far, value),
            Some(_) => f64::NAN,
        };
        self.measure(name, worst);
    }

    /// Records a run that gave no wrong answer, but does not count. The other figures stand.
    pub fn fail(&mut self, why: String) {
        eprintln!("FAILED: {why}");
        self.failures.push(why);
        self.set("failed", self.failures.join("; "));
    }

    /// One flat object, on one line.
    pub fn to_json(&self) -> String {
        serde_json::to_string(&self.values).expect("plain data can be serialized")
    }

    /// Prints the figures as a table, or as one line of JSON. It is then an error if a run has failed.
    pub fn print(&self, json: bool) -> Result<()> {
        if json {
            println!("{}", self.to_json());
        } else {
            self.values.iter().for_each(|(name, value)| println!("{name:<44} {value}"));
        }
        ensure!(self.failures.is_empty(), "{}", self.failures.join("; "));
        Ok(())
    }
}

/// The middle of some values. There must be at least one.
pub fn median(values: impl IntoIterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    (values[(values.len() - 1) / 2] + values[values.len() / 2]) / 2.0
}

/// Which way a figure is worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Worse {
    /// As with a time.
    Higher,
    /// As with a speed.
    Lower,
}

/// Figures that are measured once in each of several runs.
#[derive(Debug, Default)]
pub struct Runs(BTreeMap<String, (Worse, Vec<f64>)>);

impl Worse {
    /// What picks the worse of two values.
    fn picker(self) -> fn(f64, f64) -> f64 {
        match self {
            Self::Higher => f64::max,
            Self::Lower => f64::min,
        }
    }
}

impl Runs {
    /// Records one run's value of a figure, and shows it to whoever is watching.
    pub fn record(&mut self, name: impl Into<String>, worse: Worse, value: f64) {
        let name = name.into();
        eprintln!("  {name:<42} {value:.3}");
        self.0.entry(name).or_insert((worse, Vec::new())).1.push(value);
    }

    /// Reports each figure's median as `NAME`, and its worst as `NAME_worst_run`. A figure called `NAME.CASE`
    /// appears as `NAME_CASE`, and the worst case also as `NAME`. A figure is unknown if one of its runs is.
    pub fn report(&self, figures: &mut Figures) {
        for (name, (worse, values)) in &self.0 {
            let pick = worse.picker();
            let is_known = !values.iter().any(|value| value.is_nan());
            let values = if is_known { &values[..] } else { &[f64::NAN] };
            let worst = values.iter().copied().fold(values[0], pick);
            let overall = name.split_once('.').map(|(overall, _)| overall.to_owned());
            for name in overall.into_iter().chain([name.replace('.', "_")]) {
                figures.keep_worst(&name, median(values.iter().copied()), pick);
                figures.keep_worst(&format!("{name}_worst_run"), worst, pick);
            }
        }
    }
}
