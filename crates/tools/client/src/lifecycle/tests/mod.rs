//! The machine against a model. Each seed is a history: a run, a few commands at random, and then a user who clears up.
//!
//! A history is lived once as it is, and then again with each fault at each of its steps.

mod steps;
mod world;

use std::collections::BTreeSet;
use std::fmt::Write;

use rand::Rng;
use signal_hook::consts::SIGTERM;
use spanvm_disk::Unchecked;

use self::steps::{can_fail, trouble};
use self::world::{Follower, Guest, World};
use super::{Command, Duty, Event, Leniency, Lifecycle, Next, Step};
use crate::Error;
use crate::record::run::{Stage, StopRequest};

const SEEDS: u64 = 1250;
/// From this seed on, guests keep redo logs.
const FIRST_DURABLE_SEED: u64 = 1000;
const COMMANDS: usize = 5;
const STRICT: Leniency = Leniency { unchecked: Unchecked::Refuse, takes_stale: false };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    PowerCut,
    Kill,
    /// The step fails, and does nothing.
    Failure,
    /// The record is replaced, and the sync of its folder fails.
    LateFailure,
}

/// A planted bug: the machine does without the steps that this picks.
type Omission = fn(&Step) -> bool;

struct History {
    world: World,
    /// The number of the step that meets it.
    fault: Option<(usize, Fault)>,
    omits: Omission,
    steps: Vec<Step>,
}

impl History {
    fn live(seed: u64, fault: Option<(usize, Fault)>, omits: Omission) -> Self {
        let mut history = Self { world: World::new(seed), fault, omits, steps: Vec::new() };
        history.give(Command::Start);
        for _ in 0..COMMANDS {
            history.world.pass_time();
            history.give_any();
        }
        history.clear_up();
        history
    }

    fn give_any(&mut self) {
        let world = &mut self.world;
        let force = world.one_in(3);
        match world.random.random_range(0..12) {
            0..3 => self.give(Command::Attach),
            3..7 => self.resume(),
            7 => self.give(Command::Stop(StopRequest { signal: SIGTERM, force })),
            8 if world.guest == Guest::Saved => self.give(Command::Settle { is_saved: true }),
            8 | 9 if world.first.disk.is_some() => {
                let target = world.random.random::<bool>().then(Default::default);
                self.give(Command::RecoverDisk(target, STRICT))
            }
            10 => self.give(Command::Remove { force }),
            _ => self.give(Command::CheckVacant) && self.give(Command::Replace),
        };
    }

    fn resume(&mut self) -> bool {
        // The user's word is taken, unless a witness knows better.
        let was_moved = self.world.witness > Some(self.world.stored.view.max(self.world.folder.view));
        self.give(Command::Resume { cluster: None, was_moved }) && self.give(Command::Attach)
    }

    /// Whatever has happened, the commands that the messages name finish the run, and free all that it holds.
    fn clear_up(&mut self) {
        (self.fault, self.world.is_calm, self.world.is_cut_off) = (None, true, false);
        self.resume();
        self.give(Command::Attach);
        if self.world.first.disk.is_some() {
            self.give(Command::RecoverDisk(None, STRICT));
        }
        let user = self.world.user;
        let force = user.has_restored || user.has_changed_disk;
        self.give(Command::Stop(StopRequest { signal: SIGTERM, force }));
        self.world.require(force || !self.world.has_only_disk(), "a disk cannot be saved");
        let had_folder = self.world.folder.record.is_some() && !self.world.is_aside;
        self.give(Command::Remove { force });
        let world = &mut self.world;
        let is_over = world.folder.record.as_ref().is_none_or(|run| run.stage == Stage::Ended);
        world.require(is_over, "a run cannot be ended");
        let is_free = world.guest == Guest::Gone && world.stored.replicas.is_none();
        world.require(is_free || !had_folder, "a run cannot be freed");
    }

    /// Says whether the command has succeeded.
    fn give(&mut self, command: Command) -> bool {
        let world = &mut self.world;
        let record =
            if let Command::Start = command { Some(&world.first) } else { world.folder.record.as_ref() };
        let Some(run) = record.filter(|_| world.wrong.is_none()).cloned() else { return false };
        match command {
            Command::Stop(request) => {
                (world.user.wants_an_end, world.user.has_forced) =
                    (true, world.user.has_forced || request.force)
            }
            Command::RecoverDisk(None, _) => world.user.wants_an_end |= world.is_cut_off,
            // Such a folder may pass for one that the guest has left behind.
            Command::Remove { .. } if world.user.has_restored && run.is_local() => {
                (world.user.gives_up_results, world.user.gives_up_disk) = (true, true);
            }
            Command::Remove { force } if run.has_ended() => {
                world.user.gives_up_results = true;
                world.user.gives_up_disk |= force || run.disk_has_changed;
                world.user.has_forced |= force;
            }
            _ => {}
        }
        let gives_status =
            matches!(command, Command::Start | Command::Attach) && run.has_job && !run.detached;
        let outcome = self.drive(Lifecycle::new(command, "".into(), run, self.world.now));
        let world = &mut self.world;
        // The lease of nodes that were loaded runs out.
        if world.guest == Guest::Loaded && !world.first.is_local() {
            world.guest = Guest::Gone;
        }
        if gives_status && matches!(outcome, Some(Ok(0))) && !world.user.has_restored {
            let is_whole = world.user.seen == world.moment && !world.user.lacks_output;
            world.require(world.exit_status == Some(0) && is_whole, "a failure passes for a success");
        }
        matches!(outcome, Some(Ok(_)))
    }

    /// `None` if the client dies.
    fn drive(&mut self, mut lifecycle: Lifecycle) -> Option<Result<u8, Error>> {
        let (world, mut event) = (&mut self.world, Ok(Event::Done));
        world.follower = Follower::Following;
        while world.wrong.is_none() {
            let (step, run) = match lifecycle.handle(event, world.now) {
                Next::Take(step, run) => (step, run),
                Next::Exit(status) => return Some(status),
            };
            let fault = self.fault.filter(|&(at, _)| at == self.steps.len()).map(|(_, fault)| fault);
            event = match fault {
                _ if (self.omits)(&step) => Ok(Event::Done),
                Some(Fault::Failure) => Err(trouble()),
                Some(Fault::LateFailure) => world.take(&step, &run).and(Err(trouble())),
                _ => world.take(&step, &run),
            };
            self.steps.push(step);
            match fault {
                Some(Fault::PowerCut) => world.cut_power(),
                Some(Fault::Kill) => world.kill_client(),
                _ => {}
            }
            world.check();
            if matches!(fault, Some(Fault::PowerCut | Fault::Kill)) {
                break;
            }
        }
        None
    }

    fn verdict(&self, seed: u64, fault: Option<(usize, Fault)>) -> Result<(), String> {
        let Some(wrong) = self.world.wrong else { return Ok(()) };
        let World { first, user, .. } = &self.world;
        let kind = (first.is_local(), first.has_job, first.disk.is_some(), first.temporary);
        let mut report =
            format!("{wrong}: seed {seed}, {fault:?}, {user:?}; local, job, disk, unnamed: {kind:?}\n");
        self.steps
            .iter()
            .enumerate()
            .for_each(|(number, step)| write!(report, "{number} {step:?}, ").unwrap());
        Err(report)
    }
}

/// Returns how many histories it has lived, and the kinds of step in them.
fn search(omits: Omission) -> Result<(usize, BTreeSet<String>), String> {
    let (mut count, mut kinds) = (0, BTreeSet::new());
    for seed in 0..SEEDS {
        let plain = History::live(seed, None, omits);
        plain.verdict(seed, None)?;
        for (number, step) in plain.steps.iter().enumerate() {
            kinds.extend(format!("{step:?}").split(|it: char| !it.is_alphabetic()).take(2).map(String::from));
            let faults = [
                (Fault::PowerCut, true),
                (Fault::Kill, true),
                (Fault::Failure, can_fail(step)),
                (Fault::LateFailure, *step == Step::Save),
            ];
            for (fault, _) in faults.into_iter().filter(|&(_, applies)| applies) {
                History::live(seed, Some((number, fault)), omits).verdict(seed, Some((number, fault)))?;
                count += 1;
            }
        }
    }
    Ok((count, kinds))
}

#[test]
fn nothing_is_lost_or_orphaned_whichever_step_meets_a_fault() {
    let (count, kinds) = search(|_| false).unwrap_or_else(|report| panic!("{report}"));
    println!("{count} histories");
    for kind in [
        "SetAside",
        "RemoveFolder",
        "Rescue",
        "Export",
        "DigestDisk",
        "DiscardLocal",
        "GoOn",
        "PrintFolder",
        "IsShutdown",
        "FollowOn",
    ] {
        assert!(kinds.contains(kind), "no history has {kind}");
    }
}

#[test]
fn machine_that_omits_a_step_is_caught() {
    let omissions: [(Omission, &str); 8] = [
        (|step| *step == Step::Save, "orphaned"),
        (|step| *step == Step::SetAside, "results are"),
        (|step| *step == Step::KillLocalNodes, ""),
        (|step| *step == Step::Discard, "cannot be freed"),
        (|step| *step == Step::CheckGeneration, "a stale copy is resumed"),
        (|step| *step == Step::NoteNextView, "a stale copy is resumed"),
        (|step| matches!(step, Step::Attend(Duty::FollowOn(_))), "the follower is left waiting"),
        (|step| *step == Step::DoubtCopiedStreams, "output is lost or repeated"),
    ];
    for (omits, sign) in omissions {
        let report = search(omits).expect_err(sign);
        assert!(report.lines().next().is_some_and(|line| line.contains(sign)), "{report}");
    }
}

#[test]
#[cfg(debug_assertions)]
fn planted_bugs_are_caught() {
    for (bug, sign) in [
        ("unkept-results", "results are orphaned"),
        ("unheeded-gap", "a failure passes for a success"),
        ("freed-unwritten-disk", "a disk is orphaned"),
        ("silence-for-an-end", "a guest is orphaned"),
        ("backup-for-an-original", "a stale copy is resumed"),
    ] {
        let mut search = std::process::Command::new(std::env::current_exe().unwrap());
        let output = search.env("SPANVM_PLANT", bug).arg("nothing_is_lost_or_orphaned").output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(report.contains(sign), "{bug} has escaped: {report}");
    }
}
