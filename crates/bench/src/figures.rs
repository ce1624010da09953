//! What a benchmark reports: one flat set of named figures.

use std::collections::BTreeMap;

use serde_json::Value;

/// A benchmark's figures, by name.
#[derive(Debug, Default)]
pub struct Figures(BTreeMap<String, Value>);

impl Figures {
    /// Records a setting or a count.
    pub fn set(&mut self, name: impl Into<String>, value: impl Into<Value>) {
        self.0.insert(name.into(), value.into());
    }

    /// Records a measurement, to three decimal places.
    pub fn measure(&mut self, name: impl Into<String>, value: f64) {
        self.set(name, (value * 1000.0).round() / 1000.0);
    }

    /// Records a measurement if it is the first of its name, or if `worse` picks it over the one there.
    pub fn keep_worst(&mut self, name: &str, value: f64, worse: fn(f64, f64) -> f64) {
        let so_far = self.0.get(name).and_then(Value::as_f64);
        self.measure(name, so_far.map_or(value, |so_far| worse(so_far, value)));
    }

    /// Prints the figures as a table, or as one line of JSON.
    pub fn print(&self, json: bool) {
        if json {
            println!("{}", serde_json::to_string(&self.0).expect("plain data can be serialized"));
        } else {
            self.0.iter().for_each(|(name, value)| println!("{name:<44} {value}"));
        }
    }
}

/// The middle of some values. There must be at least one.
pub fn median(values: impl IntoIterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    (values[(values.len() - 1) / 2] + values[values.len() / 2]) / 2.0
}
