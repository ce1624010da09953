//! Numbers as people read them: three figures and a unit.

use std::time::Duration;

/// `950`, `12.3k`, `4.50M`.
pub fn count(number: f64) -> String {
    scaled(number, 1000.0, &["", "k", "M", "G", "T", "P"])
}

/// `512 B`, `1.50 GiB`.
pub fn bytes(number: f64) -> String {
    scaled(number, 1024.0, &[" B", " KiB", " MiB", " GiB", " TiB", " PiB"])
}

/// `38.2 µs`, `1.20 s`, `3 min 05 s`, `2 h 10 min`.
pub fn duration(time: Duration) -> String {
    match time.as_secs() {
        0..60 => scaled(time.as_nanos() as f64, 1000.0, &[" ns", " µs", " ms", " s"]),
        seconds @ 60..3600 => format!("{} min {:02} s", seconds / 60, seconds % 60),
        seconds => format!("{} h {:02} min", seconds / 3600, seconds / 60 % 60),
    }
}

/// `12.3%` for 0.123, and a dot for nothing at all.
pub fn percent(share: f64) -> String {
    if share == 0.0 { "·".into() } else { format!("{:.1}%", share * 100.0) }
}

/// `1 node`, `2 nodes`.
pub fn plural(number: usize, thing: &str) -> String {
    format!("{number} {thing}{}", if number == 1 { "" } else { "s" })
}

fn scaled(mut number: f64, step: f64, units: &[&str]) -> String {
    let mut unit = 0;
    while number >= 999.5 && unit + 1 < units.len() {
        (number, unit) = (number / step, unit + 1);
    }
    let decimals = if unit == 0 { 0 } else { usize::from(number < 9.995) + usize::from(number < 99.95) };
    format!("{number:.decimals$}{}", units[unit])
}
