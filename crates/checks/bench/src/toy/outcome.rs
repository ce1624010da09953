//! What a toy program printed, and the numbers in it.

use std::time::Instant;

use anyhow::{Context, Result};
use serde_json::Value;

/// A line of the console.
#[derive(Clone, Debug)]
pub struct Line {
    /// When it reached the host.
    pub at: Instant,
    /// What it says.
    pub text: String,
}

/// What a program that ended well left.
#[derive(Debug)]
pub struct Outcome {
    /// All that it printed.
    pub lines: Vec<Line>,
    /// Its last line.
    pub verdict: Line,
    /// What `spanvm run --summary` wrote.
    pub summary: Value,
}

impl Line {
    pub(super) fn new(text: String) -> Self {
        Self { at: Instant::now(), text: text.trim_end().to_owned() }
    }

    /// The number in the word `key=NUMBER`.
    pub fn number(&self, key: &str) -> Result<f64> {
        let value = self.text.split(' ').find_map(|word| word.strip_prefix(key)?.strip_prefix('='));
        value.and_then(|value| value.parse().ok()).with_context(|| format!("no {key} in `{}`", self.text))
    }
}

impl Outcome {
    /// The first line that begins with `prefix`.
    pub fn line(&self, prefix: &str) -> Result<&Line> {
        self.lines
            .iter()
            .find(|line| line.text.starts_with(prefix))
            .with_context(|| format!("the guest never said `{prefix}`"))
    }

    /// How long the program worked, by the host's clock: from `begin` to `end`, less the lead that it announced.
    pub fn seconds(&self) -> Result<f64> {
        let (begin, end) = (self.line("begin")?, self.line("end")?);
        Ok((end.at - begin.at).as_secs_f64() - begin.number("lead_us")? / 1e6)
    }

    /// A number in the verdict, for each of those seconds.
    pub fn rate(&self, key: &str) -> Result<f64> {
        Ok(self.verdict.number(key)? / self.seconds()?)
    }

    /// One of the summary's totals.
    pub fn counter(&self, name: &str) -> Result<f64> {
        self.summary[name]
            .as_f64()
            .or(self.summary["counts"][name].as_f64())
            .with_context(|| format!("this spanvm does not count {name}"))
    }
}
