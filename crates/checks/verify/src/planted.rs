//! Shows that the checks bite: each bug of `crates/base/planted/README.md` must be caught, and by a check that is meant for it.
//!
//! Some bugs need luck to do harm, so each is given several seeds. A run that fails in another way does not count.

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::campaign::Campaign;
use crate::judge::Check::{self, *};
use crate::rig::Subject;
use crate::run::run;
use crate::scenario::Scenario;

const SEEDS: u64 = 4;

/// Each bug, the scenario that should bring it out, and the checks that may catch it.
pub const PLANTS: &[(&str, &str, &[Check])] = &[
    ("skipped-invalidation", "hot-page", &[Guest]),
    ("stale-copy", "spread-memory", &[Guest]),
    ("two-writers", "spread-race", &[OneWriter, Tso]),
    ("missing-fence", "hot-litmus", &[Guest]),
    ("stale-tlb-entry", "shootdown", &[Guest]),
    ("unheard-fence", "gathered", &[Guest]),
    ("repeated-interrupt", "interrupts", &[Guest]),
    ("lost-interrupt", "interrupts", &[Guest, Liveness]),
    ("misdirected-interrupt", "interrupts", &[Guest]),
    ("reordered-interrupt", "interrupts", &[Guest]),
    ("early-output", "crashes", &[Output]),
    ("dropped-delta", "lost-data", &[Guest, Output]),
    ("dropped-write-back", "spread-memory", &[Guest, OneWriter]),
    ("skipped-undo", "crashes", &[Guest, Output]),
    ("dropped-line-write-back", "spread-line-memory", &[Guest, OneWriter]),
    ("skipped-line-undo", "spread-line-memory", &[Guest, Output]),
    ("two-line-writers", "spread-line-race", &[OneWriter, Tso]),
    ("usable-recalled-line", "spread-line-memory", &[Guest, OneWriter]),
    ("recall-under-running-vcpu", "spread-line-litmus", &[Guest, OneWriter]),
    ("unmasked-line", "spread-line-memory", &[Guest, OneWriter]),
    ("no-read-hold", "chunk-litmus", &[Guest]),
    ("siblings-write", "gathered-chunk-upsets", &[Guest]),
    ("accepted-old-view", "spread-zombies", &[Guest, Output, Tso, OneWriter]),
    ("rewound-clock", "crashes", &[Time]),
    ("slow-failover", "crashes", &[Pause]),
    ("no-freeze", "cut-links", &[Freeze]),
    ("dropped-disk-write", "disk", &[Guest, Durability]),
];

/// Tries the named bugs, or all, and returns how many escaped.
pub fn hunt(campaign: &Campaign, names: &[String]) -> usize {
    let escaped = AtomicUsize::new(0);
    let chosen = PLANTS.iter().filter(|(name, ..)| names.is_empty() || names.iter().any(|it| it == name));
    campaign.side_by_side(chosen, |&(name, scenario, checks)| {
        let scenario = Scenario::named(scenario).expect("the table names scenarios");
        let mut seeds = (0..SEEDS).map(|offset| campaign.seed.wrapping_add(offset));
        if !seeds.any(|seed| is_caught(campaign, name, &scenario, seed, checks)) {
            println!("ESCAPED {name} in {SEEDS} runs of {}", scenario.name);
            escaped.fetch_add(1, Ordering::Relaxed);
        }
    });
    escaped.into_inner()
}

fn is_caught(campaign: &Campaign, name: &str, scenario: &Scenario, seed: u64, checks: &[Check]) -> bool {
    let subject = Subject { plant: Some(name.into()), ..campaign.subject.clone() };
    let folder = campaign.folder_for(name, seed);
    let Ok(verdict) =
        run(&subject, scenario, seed, &folder).inspect_err(|error| println!("ERROR   {name}: {error:#}"))
    else {
        return false;
    };
    let is_caught = verdict.violations.iter().any(|violation| checks.contains(&violation.check));
    let word = if is_caught { "caught" } else { "missed" };
    let findings: String = verdict.violations.iter().map(|violation| format!("\n  {violation}")).collect();
    println!("{word}  {name} in {} --seed {seed}{findings}", scenario.name);
    if is_caught {
        // The failure was wanted, and a folder left behind does no harm.
        let _ = fs::remove_dir_all(&folder);
    }
    is_caught
}
