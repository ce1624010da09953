//! One run: a fresh cluster plays a scenario with a seed, and the judges read what happened.

use std::fs::{self, File};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::Result;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fault::{Fault, Kind};
use crate::history::{self, Entry, Event, Recorder};
use crate::judge::{self, Evidence, Reach, Results, Verdict, audit};
use crate::nemesis::Nemesis;
use crate::rig::{CLIENT_FOLDER, Client, Cluster, Ledger, Subject};
use crate::scenario::Scenario;
use crate::seal::digest;
use crate::workload::{DISK_BYTES, OUT_FOLDER, READS_BYTES, READS_FILE, Workload};

pub(crate) const DISK_FILE: &str = "disk.img";
/// How many faults may follow a plan, to reach the states that its own have missed.
const MOST_FURTHER_AIMS: usize = 12;

/// Plays and judges. `folder` is removed afterwards unless a promise was broken. An error is our own failure.
pub fn run(subject: &Subject, scenario: &Scenario, seed: u64, folder: &Path) -> Result<Verdict> {
    fs::create_dir_all(folder)?;
    let recorder = Recorder::start();
    let _watching = watch_for_starvation(&recorder);
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(digest(0, scenario.name.as_bytes()).into());
    let plan = scenario.plan(&mut random);

    let cluster = Cluster::start(subject, scenario.shape, folder, &recorder)?;
    let client = Client::new(scenario.shape.cpus, &recorder)?;
    let mut command = cluster.command("run");
    command.args([
        "--state",
        CLIENT_FOLDER,
        "--memory",
        scenario.shape.memory,
        "--cpus",
        &scenario.shape.cpus.to_string(),
    ]);
    if scenario.workload.has_disk() {
        File::create(folder.join(DISK_FILE))?.set_len(DISK_BYTES)?;
        command.args(["--disk", DISK_FILE]);
    }
    command.args(scenario.shape.node_disk.map(|size| format!("--node-disk={size}")));
    command.args(scenario.shape.has_one_parity.then_some("--one-parity"));
    if scenario.workload.has_reads() {
        let mut reads = vec![0; READS_BYTES];
        random.fill_bytes(&mut reads);
        fs::write(folder.join(READS_FILE), reads)?;
    }
    scenario.workload.add_arguments(&mut command, &subject.guests, seed, cluster.forwarded_port);

    let mut nemesis = Nemesis {
        cluster,
        client,
        ledger: None,
        recorder: recorder.clone(),
        random,
        aims_at_gathered: scenario.paths.contains(&"gathered"),
        aims_at_two_parities: scenario.paths.contains(&"lost_in_repair"),
        aims_at_chunks: scenario.paths.contains(&"in_chunks"),
        recoveries: Vec::new(),
        may_stop: None,
        repairs: 0,
    };
    let played = play(&mut nemesis, command, scenario, &plan, seed);
    if let Err(error) = &played {
        recorder.record(Event::GaveUp(format!("{error:#}")));
        // For the timeline alone, so it may fail.
        let _ = nemesis.cluster.status();
    }
    let Nemesis { cluster, client, ledger, recoveries, .. } = nemesis;
    drop(ledger);
    client.close();
    drop(cluster);

    let entries = recorder.entries();
    let disk = (played.is_ok() && scenario.workload.has_disk() && !may_leave_disk_unsaved(&plan, &entries))
        .then(|| fs::read(folder.join(DISK_FILE)))
        .transpose()?;
    let results = (scenario.workload == Workload::Job).then(|| read_results(folder)).transpose()?;
    let audits = audit::read_all(folder)?;
    let mut verdict = judge::judge(&Evidence {
        cpus: scenario.shape.cpus,
        entries: &entries,
        disk: disk.as_deref(),
        recoveries: &recoveries,
        results: results.as_ref(),
        audits: &audits,
        paths: scenario.paths,
    });
    verdict.violations.extend(alarms(folder)?);
    if verdict.violations.is_empty() {
        fs::remove_dir_all(folder)?;
    } else {
        history::save(&entries, folder)?;
        let violations: String =
            verdict.violations.iter().map(|violation| format!("{violation}\n")).collect();
        fs::write(
            folder.join("verdict.txt"),
            format!("spanvm-verify {} --seed {seed}\n{violations}", scenario.name),
        )?;
    }
    Ok(verdict)
}

fn play(
    nemesis: &mut Nemesis,
    command: std::process::Command,
    scenario: &Scenario,
    plan: &[Fault],
    seed: u64,
) -> Result<()> {
    nemesis.await_nodes()?;
    nemesis.client.start(command)?;
    nemesis.await_boot()?;
    if scenario.workload.is_linux() {
        nemesis.ledger = Some(Ledger::start(nemesis.cluster.forwarded_port, &nemesis.recorder));
    }
    let recorder = nemesis.recorder.clone();
    let further = iter::from_fn(|| missed_aim(scenario, plan, &recorder.entries())).take(MOST_FURTHER_AIMS);
    for (turn, fault) in (seed % 2..).zip(plan.iter().copied().chain(further)) {
        // Input that keeps coming would shake loose a byte that a fault has left stuck, so every other fault goes
        // without it. Busy loops are there to be interrupted, and so always get it.
        nemesis.client.leaves_beacons_alone = turn % 2 == 0 && scenario.workload != Workload::BusyLinux;
        // On a slow host, every fault could be over before the table has outgrown a cache.
        if turn + 1 == seed % 2 + plan.len() as u64
            && scenario.workload == Workload::CountingLinux
            && scenario.paths.contains(&"runahead_instructions")
        {
            let is_reached = |path: &&str| {
                !scenario.paths.contains(path) || reach_of(scenario, &recorder.entries()).has(path)
            };
            let has_run_ahead = || ["runahead_instructions", "evictions"].iter().all(is_reached);
            nemesis.await_status("a vCPU to run ahead", has_run_ahead)?;
        }
        nemesis.inflict(fault)?;
    }
    if plan.last().is_some_and(|fault| fault.kind.is_fatal() || fault.kind.ends_the_job()) {
        Ok(())
    } else {
        nemesis.finish()
    }
}

fn reach_of(scenario: &Scenario, entries: &[Entry]) -> Reach {
    Reach::of(&Evidence { cpus: scenario.shape.cpus, entries, ..Evidence::default() })
}

/// A fault of the plan that has yet to find the guest in a state that the scenario must reach. Those last only a moment.
fn missed_aim(scenario: &Scenario, plan: &[Fault], entries: &[Entry]) -> Option<Fault> {
    let reach = reach_of(scenario, entries);
    let is_missed = |state| scenario.paths.contains(&state) && !reach.has(state);
    let has_missed = |fault: &Fault| matches!(fault.kind, Kind::SecondFaultAt(moment) if moment.aim().is_some_and(is_missed));
    plan.iter().copied().find(has_missed)
}

/// A run that is forced to end, or ends in spanvm's own error, need not write `--disk` back.
fn may_leave_disk_unsaved(plan: &[Fault], entries: &[Entry]) -> bool {
    plan.last().is_some_and(|fault| {
        matches!(fault.kind, Kind::ForceInCopyOut | Kind::FullDisks | Kind::DamagedLastReplica)
    }) && entries.iter().all(|entry| entry.event != Event::ClientExited(Some(0)))
}

fn read_results(folder: &Path) -> Result<Results> {
    let mut results = Results { reads: fs::read(folder.join(READS_FILE))?, ..Results::default() };
    for file in fs::read_dir(folder.join(OUT_FOLDER)).into_iter().flatten().flatten() {
        if file.file_type()?.is_file() {
            results.files.insert(file.file_name().to_string_lossy().into_owned(), fs::read(file.path())?);
        }
    }
    Ok(results)
}

/// Notes each time that a sleeping thread of ours wakes late, until the result is dropped. That excuses nothing, but
/// tells whoever reads a late failover that the proxies and the nodes may have been starved too.
fn watch_for_starvation(recorder: &Recorder) -> mpsc::Sender<()> {
    const NAP: Duration = Duration::from_millis(20);
    let ((watching, ended), recorder) = (mpsc::channel(), recorder.clone());
    thread::spawn(move || {
        let mut slept_at = Instant::now();
        while ended.recv_timeout(NAP) == Err(RecvTimeoutError::Timeout) {
            if slept_at.elapsed() > 10 * NAP {
                recorder.record(Event::Starved(slept_at.elapsed()));
            }
            slept_at = Instant::now();
        }
    });
    watching
}

/// Each line of a node's log that tells of a refused message or a panic.
fn alarms(run: &Path) -> std::io::Result<Vec<judge::Violation>> {
    let logs = fs::read_dir(run)?.flatten().map(|it| it.path().join("node.log")).filter(|it| it.is_file());
    let logs = logs.map(fs::read).collect::<std::io::Result<Vec<_>>>()?.concat();
    let is_alarm = |line: &&str| line.contains("refused from node") || line.contains("panicked");
    let violation = |line: &str| judge::Violation { check: judge::Check::Liveness, detail: line.into() };
    Ok(String::from_utf8_lossy(&logs).lines().filter(is_alarm).map(violation).collect())
}

#[cfg(test)]
mod tests {
    #[test]
    fn refusal_in_a_log_is_a_violation() {
        let run = tempfile::tempdir().unwrap();
        std::fs::create_dir(run.path().join("node0")).unwrap();
        std::fs::write(run.path().join("node0/node.log"), "fine\nrefused from node 2: a grant\n").unwrap();
        assert_eq!(super::alarms(run.path()).unwrap().len(), 1);
    }
}
