//! The table of where the time went tells the truth about runs that are made up.

use serde_json::json;
use spanvm_bench::timeline::{Form, Timeline};

/// Ten nodes of one vCPU. In each second a node runs so many millions of instructions, and waits for votes a quarter of the time, or is idle.
fn timeline(seconds: u64, millions: impl Fn(u64, u64) -> u64) -> Timeline {
    let mut timeline = Timeline::default();
    for now in 0..=seconds {
        let node = |id| {
            let worked = (0..now).filter(|&second| millions(id, second) > 0).count() as u64;
            let waited = worked * 250_000_000;
            json!({"id": id + 70, "pid": 1, "dials": {
                "counts": {"instructions": (0..now).map(|second| millions(id, second) * 1_000_000).sum::<u64>()},
                "vcpu_nanos": {"running": 3 * waited, "page": waited, "idle": (now - worked) * 1_000_000_000},
                "accounts": {"0": {"memory_nanos": {"vote": waited}}},
            }})
        };
        let status = serde_json::from_value(json!({"nodes": Vec::from_iter((0..10).map(node))})).unwrap();
        timeline.add(now as f64, &status, |_| [now as f64, 0.0]);
    }
    timeline
}

fn rows(timeline: &Timeline) -> Vec<String> {
    let words = |row: &str| Vec::from_iter(row.split_whitespace()).join(" ");
    timeline.table(Form::Short).lines().skip(1).map(words).collect()
}

#[test]
fn a_straggler_is_named_in_the_phase_that_it_ends() {
    let run = timeline(40, |node, second| if (20..30).contains(&second) && node != 7 { 0 } else { 100 });
    let rows = rows(&run);
    assert_eq!(rows[0], "0 21 700 10 20 20 30 10+0 running 75 vote 25 | 7 x1.5 running 75");
    assert_eq!(rows[1], "30 10 1000 10 10 10 10 10+0 running 75 vote 25");
    assert_eq!(run.busiest_node_share(), 4.0 / 31.0);
}

#[test]
fn a_phase_is_divided_where_its_speed_changes_and_nowhere_else() {
    let rows = rows(&timeline(60, |_, second| if second < 25 { 100 + second % 2 } else { 40 }));
    assert!(rows.len() == 3 && rows[1].starts_with("25 14 400 "), "{rows:?}");
}

#[test]
fn the_short_form_fits_however_many_phases_there_are() {
    let run = timeline(300, |node, second| if second % 5 < 3 || node == 0 { 900 } else { 0 });
    assert_eq!(rows(&run).len(), 13);
    assert!(run.table(Form::Short).len() <= 1700);
}

#[test]
fn a_run_that_was_never_sampled_has_no_table_and_no_share() {
    assert!(
        Timeline::default().table(Form::Full).is_empty() && Timeline::default().busiest_node_share().is_nan()
    );
}
