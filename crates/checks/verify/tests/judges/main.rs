//! The judges on hand-made histories: each must pass a good one, and name the right promise for a bad one.

mod audit;
mod availability;
mod durability;
mod output;
mod progress;
mod results;
mod tso;

use std::time::Duration;

use spanvm_verify::fault::{Fault, Kind, Target};
use spanvm_verify::history::{Dials, Entry, Event, Member, Status};
use spanvm_verify::judge::{Check, Evidence, Recovery, Results, audit::Log, judge};
use spanvm_verify::seal::digest;

/// What a guest with two vCPUs remembers.
#[derive(Debug, Clone, Copy, Default)]
struct Guest {
    time: u64,
    heard: u64,
    input_digest: u32,
    output_digest: u32,
}

#[derive(Default)]
struct Story {
    guest: Guest,
    now: Duration,
    entries: Vec<Entry>,
    disk: Option<Vec<u8>>,
    audits: Vec<Log>,
    recoveries: Vec<Recovery>,
    results: Option<Results>,
}

impl Story {
    fn then(&mut self, event: Event) -> &mut Self {
        self.entries.push(Entry { at: self.now, event });
        self
    }

    fn after_ms(&mut self, milliseconds: u64) -> &mut Self {
        self.now += Duration::from_millis(milliseconds);
        self
    }

    fn prints(&mut self, text: &str) -> &mut Self {
        let guest = &mut self.guest;
        guest.time += 1;
        let covered = format!("{text} |{:x} {:x} {:x} ", guest.time, guest.heard, guest.input_digest);
        guest.output_digest = digest(guest.output_digest, covered.as_bytes());
        let line = format!("{covered}{:x}", guest.output_digest);
        self.then(Event::Line(line))
    }

    fn all_work(&mut self) -> &mut Self {
        self.prints("pulse cpu=0").prints("pulse cpu=1")
    }

    fn hears(&mut self, byte: u8) -> &mut Self {
        self.guest.heard += 1;
        self.guest.input_digest = digest(self.guest.input_digest, &[byte]);
        self
    }

    /// A fault that nobody mentions, and its beacon, `A`.
    fn suffers_quietly(&mut self, kind: Kind) -> &mut Self {
        self.then(Event::Fault(Fault { kind, target: Target::Any })).then(Event::Sent(b'A'))
    }

    fn suffers(&mut self, kind: Kind) -> &mut Self {
        self.suffers_quietly(kind).then(Event::Notice("spanvm: something happened".into()))
    }

    fn has_members(&mut self, view: u64, ids: &[u64]) -> &mut Self {
        let nodes = ids.iter().map(|&id| Member { id, ..Member::default() }).collect();
        self.then(Event::Status(Status {
            state: "running".into(),
            protected: true,
            view,
            nodes,
            ..Status::default()
        }))
    }

    fn broken(&self) -> Vec<Check> {
        let evidence = Evidence {
            cpus: 2,
            entries: &self.entries,
            disk: self.disk.as_deref(),
            audits: &self.audits,
            recoveries: &self.recoveries,
            results: self.results.as_ref(),
            paths: &[],
        };
        judge(&evidence).violations.iter().map(|violation| violation.check).collect()
    }
}

#[test]
fn a_run_that_misses_a_path_of_its_scenario_fails() {
    let status = |delegations| {
        let dials = Some(Dials { counts: [("delegations".into(), delegations)].into(), ..Dials::default() });
        let event =
            Event::Status(Status { nodes: vec![Member { dials, ..Member::default() }], ..Status::default() });
        [Entry { at: Duration::ZERO, event }]
    };
    let misses = |entries: &[Entry]| {
        let verdict = judge(&Evidence { entries, paths: &["delegations"], ..Evidence::default() });
        verdict.violations.iter().any(|violation| violation.check == Check::Reach)
    };
    assert!(misses(&[]) && misses(&status(0)) && !misses(&status(1)));
}

#[test]
fn a_second_fault_counts_only_for_the_states_that_it_has_found() {
    let status = |view, members, protected, rebuild_bytes| {
        let member = Member { dials: Some(Dials { rebuild_bytes, ..Dials::default() }), ..Member::default() };
        Event::Status(Status { view, protected, nodes: vec![member; members], ..Status::default() })
    };
    let found = |until_struck: &dyn Fn(&mut Story) -> &mut Story, after| {
        let mut story = Story::default();
        until_struck(story.then(status(1, 5, true, 0)).suffers(Kind::SecondFault));
        story.then(Event::SecondFault).then(after).then(Event::Healing);
        let reach = judge(&Evidence { cpus: 2, entries: &story.entries, ..Evidence::default() }).reach;
        reach.to_string().replace("spread=1", "").trim().replace("  ", " ")
    };
    for view in [1, 3] {
        assert_eq!(found(&|story| story, status(view, 5, false, 0)), "old_view=1");
    }
    for (left, states) in [(26, "unprotected=1"), (25, "end_of_seeding=1 unprotected=1")] {
        let repair: &dyn Fn(&mut Story) -> &mut Story =
            &|story| story.then(status(2, 4, false, 100)).then(status(2, 4, false, left));
        assert_eq!(found(repair, status(2, 4, false, 0)), states);
        assert_eq!(found(repair, status(3, 3, false, 0)), "lost_in_repair=1");
    }
    let too_late = found(&|story| story.then(status(2, 4, true, 0)), status(3, 3, false, 0));
    assert_eq!(too_late, "", "it was protected, and has failed over again");
    for (delay_ms, states) in [(100, "first_output=1"), (200, "")] {
        assert_eq!(
            found(&|story| story.hears(b'A').all_work().after_ms(delay_ms), status(3, 3, true, 0)),
            states
        );
    }
}

#[test]
fn every_planted_bug_is_hunted_in_a_real_scenario() {
    let documented = include_str!("../../../../base/planted/README.md").lines();
    let documented: Vec<_> =
        documented.filter_map(|line| line.strip_prefix("| `")?.split('`').next()).collect();
    let plants = spanvm_verify::planted::PLANTS;
    assert_eq!(plants.iter().map(|plant| plant.0).collect::<Vec<_>>(), documented);
    assert!(plants.iter().all(|plant| spanvm_verify::scenario::Scenario::named(plant.1).is_some()));
}
