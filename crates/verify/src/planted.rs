//! Shows that the checks bite: each bug of `docs/planted-bugs.md` must be caught, and by a check that is meant for it.
//!
//! Some bugs need luck to do harm, so each is given several seeds. A run that fails in another way does not count.

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::campaign::Campaign;
use crate::judge::Check::{self, *};
use crate::judge::Violation;
use crate::rig::Subject;
use crate::run::run;
use crate::scenario::Scenario;

const SEEDS: u64 = 4;

/// Each bug, the scenario that should bring it out, and the checks that may catch it.
pub const PLANTS: &[(&str, &str, &[Check])] = &[
    ("skipped-invalidation", "race", &[Tso, Guest]),
    ("two-writers", "race", &[OneWriter]),
    ("stale-tlb-entry", "shootdown", &[Guest]),
    ("repeated-interrupt", "interrupts", &[Guest]),
    ("lost-interrupt", "interrupts", &[Guest, Liveness]),
    ("misdirected-interrupt", "interrupts", &[Guest]),
    ("reordered-interrupt", "interrupts", &[Guest]),
    ("early-output", "crashes", &[Output]),
    ("dropped-delta", "crashes", &[Guest, Output]),
    ("skipped-undo", "crashes", &[Guest, Output]),
    ("accepted-old-view", "zombies", &[Guest, Output, Tso, OneWriter]),
    ("rewound-clock", "crashes", &[Time]),
    ("slow-failover", "crashes", &[Pause]),
    ("no-freeze", "partitions", &[Freeze]),
    ("dropped-disk-write", "disk", &[Guest, Durability]),
];

/// Tries the named bugs, or all, and returns how many escaped.
pub fn hunt(campaign: &Campaign, names: &[String]) -> usize {
    let escaped = AtomicUsize::new(0);
    let chosen = PLANTS.iter().filter(|(name, ..)| names.is_empty() || names.iter().any(|it| it == name));
    campaign.side_by_side(chosen, |&(name, scenario, checks)| {
        let scenario = Scenario::named(scenario).expect("the table names scenarios");
        let seeds = (0..SEEDS).map(|offset| campaign.seed.wrapping_add(offset));
        match seeds.into_iter().find_map(|seed| Some((seed, catch(campaign, name, &scenario, seed, checks)?)))
        {
            Some((seed, violation)) => {
                println!("caught  {name} by {} --seed {seed}\n  {violation}", scenario.name)
            }
            None => {
                println!("ESCAPED {name} in {SEEDS} runs of {}", scenario.name);
                escaped.fetch_add(1, Ordering::Relaxed);
            }
        }
    });
    escaped.into_inner()
}

fn catch(
    campaign: &Campaign,
    name: &str,
    scenario: &Scenario,
    seed: u64,
    checks: &[Check],
) -> Option<Violation> {
    let subject = Subject { plant: Some(name.into()), ..campaign.subject.clone() };
    let folder = campaign.folder_for(name, seed);
    let verdict =
        run(&subject, scenario, seed, &folder).inspect_err(|error| println!("ERROR   {name}: {error:#}"));
    let violations = verdict.ok()?.violations;
    let caught = violations.iter().find(|violation| checks.contains(&violation.check)).cloned();
    if caught.is_some() {
        // The failure was wanted, and a folder left behind does no harm.
        let _ = fs::remove_dir_all(&folder);
    } else if let Some(other) = violations.first() {
        println!("other   {name} --seed {seed}: see {}\n  {other}", folder.display());
    }
    caught
}
