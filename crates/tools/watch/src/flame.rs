//! A profile as a flame graph, in SVG.
//!
//! The guest's stacks are not sampled. From the bottom up, the levels are the file, the function, and what the vCPU was doing
//! there. A box is as wide as its share of the time that was not idle.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use spanvm_profile::{Cost, Doing};
use spanvm_symbols::Place;

use crate::words::percent;

const WIDTH: f64 = 1200.0;
const ROW_HEIGHT: usize = 20;
const ROWS: usize = 4;
const LETTER_WIDTH: f64 = 7.3;
/// A narrower box could not be seen.
const LEAST_WIDTH: f64 = 0.2;

/// A box, and all that stands on it.
#[derive(Clone, Debug, Default)]
pub struct FlameGraph {
    nanos: u64,
    above: BTreeMap<String, FlameGraph>,
}

impl FlameGraph {
    pub(crate) fn add(&mut self, place: &Place, cost: &Cost) {
        for (doing, nanos) in cost.nanos.iter().filter(|&(doing, _)| doing != Doing::Idle) {
            self.add_stack(&[&place.file, &place.symbol, doing.name()], nanos);
        }
    }

    fn add_stack(&mut self, stack: &[&str], nanos: u64) {
        self.nanos = self.nanos.saturating_add(nanos);
        if let Some((&name, rest)) = stack.split_first() {
            self.above.entry(name.to_owned()).or_default().add_stack(rest, nanos);
        }
    }

    fn draw(&self, f: &mut Formatter<'_>, name: &str, row: usize, mut x: f64, all_nanos: u64) -> fmt::Result {
        let width_of = |part: &Self| WIDTH * part.nanos as f64 / all_nanos as f64;
        let (width, y) = (width_of(self), (ROWS - 1 - row) * ROW_HEIGHT);
        if width < LEAST_WIDTH {
            return Ok(());
        }
        let (share, fill, height) = (percent(width / WIDTH), colour(name, row), ROW_HEIGHT - 1);
        let label: String = name.chars().take(((width - 4.0) / LETTER_WIDTH) as usize).collect();
        writeln!(f, r#"<g transform="translate({x:.1} {y})"><title>{}: {share}</title>"#, escaped(name))?;
        writeln!(
            f,
            r#"<rect width="{width:.1}" height="{height}" fill="{fill}" stroke="white" stroke-width="0.5"/>"#
        )?;
        writeln!(f, r#"<text x="3" y="14">{}</text></g>"#, escaped(&label))?;
        for (name, part) in &self.above {
            part.draw(f, name, row + 1, x, all_nanos)?;
            x += width_of(part);
        }
        Ok(())
    }
}

impl fmt::Display for FlameGraph {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let size = format!(r#"viewBox="0 0 {WIDTH} {}""#, ROWS * ROW_HEIGHT);
        writeln!(
            f,
            r#"<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="monospace" font-size="12">"#
        )?;
        self.draw(f, "all", 0, 0.0, self.nanos.max(1))?;
        writeln!(f, "</svg>")
    }
}

/// On top, work is green and waiting for a page is red.
fn colour(name: &str, row: usize) -> &'static str {
    match row {
        0..3 => ["#ddd", "#f4c77b", "#f7de9b"][row],
        _ if name == Doing::Running.name() => "#9fd49a",
        _ if name == Doing::Page.name() => "#f08d80",
        _ => "#a9c4e8",
    }
}

/// Names come from the guest's files, and C++ has brackets in many.
fn escaped(text: &str) -> String {
    text.replace(char::is_control, " ").replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boxes_are_as_wide_as_their_time_and_names_are_escaped() {
        let mut graph = FlameGraph::default();
        graph.add_stack(&["tool", "sort<T>", "running"], 100);
        graph.add_stack(&["tool", "sort<T>", "page"], 200);
        graph.add_stack(&["kernel", "read", "running"], 100);
        let svg = graph.to_string();
        assert!(
            svg.contains("translate(300.0 20)\"><title>sort&lt;T&gt;: 75.0%</title>\n<rect width=\"900.0\""),
            "{svg}"
        );
        assert!(svg.contains("translate(900.0 0)\"><title>running: 25.0%"), "{svg}");
    }
}
