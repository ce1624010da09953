//! `spanvm resume`: making a guest of its snapshot and some idle nodes.
//!
//! Every node reads and checks its share before any goes on, and nothing before the guest's next output changes the snapshot.
//! So this can be killed, or fail, or lose power, and be run again. A member whose share is missing or damaged is one more
//! lost node: the guest begins with a failover, and any idle node then joins it.

use std::fs;
use std::net::SocketAddr;
use std::path::{self, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use spanvm_capacity::allow_many_files;
use spanvm_control::{GuestState, Request, Roster};
use spanvm_job::Job;
use spanvm_membership::{Suspension, View, view_after_suspension};
use spanvm_transport::{RESUMABLE_VERSIONS, VERSION};
use spanvm_units::NodeId;

use crate::backup::{catch_up, check_generation};
use crate::data_disk::claim_disk;
use crate::fanout::fan_out;
use crate::generation::{self, Generation};
use crate::local::LocalNodes;
use crate::report::Survey;
use crate::shares::load_shares;
use crate::snapshot::{Place, Snapshot};
use crate::state::{Nodes, Run, Stage};
use crate::stdin::{self, OtherStdin};
use crate::streams::check_for_copy;
use crate::waiting::Wait;
use crate::watch::events::{self, Event};
use crate::{Error, StateFolder, attach, detach, list, load_keys, say, suspend};

const INTERVAL: Duration = Duration::from_millis(100);

/// Goes on from a guest's snapshot, unless the guest runs already, and then does what [`attach`] does.
///
/// `cluster` has the addresses of the nodes that have the folders now and the folder with their keys, if those have changed.
/// `was_moved` is the user's word that folders which are copies are the newest all the same.
pub fn resume(
    state: &StateFolder,
    cluster: Option<(Vec<SocketAddr>, PathBuf)>,
    other_stdin: OtherStdin,
    was_moved: bool,
) -> Result<u8, Error> {
    allow_many_files();
    if !RESUMABLE_VERSIONS.contains(&state.run()?.version) {
        return Err(Error::SnapshotOfAnotherBuild);
    } else if detach::has_background_client(state) {
        return attach(state, other_stdin);
    }
    let lock = state.lock()?;
    let mut run = state.run()?;
    if let Some((addresses, keys)) = cluster {
        (run.nodes, run.keys) =
            (Nodes::Cluster(addresses), path::absolute(&keys).map_err(Error::file("use", &keys))?);
    }
    run.stage = catch_up(state, run.clone())?.stage;
    if let Some(snapshot) = snapshot_to_go_on_from(state, &run)? {
        check_destinations(state, &run)?;
        if run.has_job && !run.detached {
            check_for_copy(state)?;
            stdin::check(state, &Job::resume(&state.streams().join("job"))?, other_stdin)?;
        }
        let _disk = run.disk.as_deref().map(claim_disk).transpose()?;
        check_generation(&run, snapshot.last_view)?;
        if run.is_witnessed && !was_moved && !Generation::of(state, &run)?.is_original {
            return Err(Error::MayBeBackup);
        }
        generation::create_files(state, &run)?;
        let mut nodes = LocalNodes::of(state);
        restore(state, &run, &mut nodes, &snapshot).inspect_err(|_| nodes.kill())?;
    } else if matches!(run.stage, Stage::Suspended | Stage::Started) {
        state.save_run(&Run { stage: Stage::Started, ..run })?;
    }
    drop(lock);
    attach(state, other_stdin)
}

/// A run writes to the paths that it was begun with. If their folder has been moved, the user would look for the files there.
fn check_destinations(state: &StateFolder, run: &Run) -> Result<(), Error> {
    let out = Job::out_folder(&state.streams().join("job"));
    for path in [&run.disk, &run.summary, &out].into_iter().flatten() {
        let folder = path.parent().unwrap_or(path);
        let advice = format!("the run writes {}, so move that folder back, or make it", path.display());
        fs::metadata(folder).map_err(|reason| Error::file("find", folder)(reason).with_advice(advice))?;
    }
    Ok(())
}

/// `None` if there is a guest to attach to, or if `attach` can best say why there is not.
fn snapshot_to_go_on_from(state: &StateFolder, run: &Run) -> Result<Option<Snapshot>, Error> {
    match run.stage {
        // A folder that says `Suspended` may be a copy, whose guest has been resumed.
        Stage::Suspended | Stage::Started => {}
        Stage::Loading | Stage::Ending(_) | Stage::Ended => return Ok(None),
    }
    let (mut first_epoch, mut wait) = (None, Wait::begin());
    loop {
        let survey = Survey::of(state, run)?;
        match survey.best {
            None if survey.is_loading() => {}
            None => return Snapshot::find(state, run).map(Some),
            // The last resume may have been killed when it had started only some of the nodes.
            Some(status) if status.state == GuestState::Frozen || status.suspension == Suspension::Done => {
                let seen = |it: Snapshot| Snapshot { last_view: it.last_view.max(status.roster.view), ..it };
                let snapshot = Snapshot::find(state, run).map(seen);
                return if run.stage == Stage::Suspended { snapshot.map(Some) } else { Ok(snapshot.ok()) };
            }
            Some(status) if matches!(status.suspension, Suspension::Asked | Suspension::Saving(_)) => {}
            Some(status) if !status.roster.protect || status.state == GuestState::Stopped => return Ok(None),
            Some(status) if status.epoch > *first_epoch.get_or_insert(status.epoch) => return Ok(None),
            Some(_) => {}
        }
        wait.explain("for the nodes to finish suspending or resuming the guest: see `spanvm status`; Ctrl-C changes nothing");
        sleep(INTERVAL);
    }
}

fn restore(state: &StateFolder, run: &Run, nodes: &mut LocalNodes, snapshot: &Snapshot) -> Result<(), Error> {
    if !suspend::free_nodes(state, run, nodes, Some(snapshot))? {
        return Err(Error::ResumedElsewhere);
    }
    let snapshot = &snapshot.once_nodes_have_left(state, run)?;
    let (keys, shares) = (load_keys(&run.keys)?, start_nodes(run, nodes, snapshot)?);
    let mut held = View { id: snapshot.last_view, ..View::clone(&snapshot.held) };
    let (mut recruits, mut useless) = (Vec::new(), Vec::new());
    for (writer, outcome) in load_shares(run, &keys, snapshot, shares) {
        match outcome {
            Ok(recruit) => {
                held.replace(writer, recruit.member);
                recruits.push(recruit);
            }
            Err(error) => useless.push((writer, error)),
        }
    }
    let (held, lost) = (Arc::new(held), snapshot.lost_member(&useless)?);
    lost.iter().for_each(|(_, reason)| say(format_args!("{reason}; the guest goes on without it")));
    let lost = lost.map(|(node, _)| node);
    let view = view_after_suspension(held.clone(), lost).expect("the guest can do without that member");
    snapshot.note(state)?;
    state.save_roster(&Roster::from(&*view))?;
    Generation::of_view(view.id, true).note(state, run)?;
    state.save_run(&Run { stage: Stage::Started, version: VERSION, ..run.clone() })?;
    events::record(state, &Event::Resumed);
    // The folder may have been moved.
    list::unregister(run);
    list::register(state, run);
    // A node that fails from here on is the guest's affair: it is a member that has gone silent.
    let request = Request::Resume { held, lost, settings: recruits[0].settings };
    fan_out(recruits, |recruit| drop(recruit.start(&request)));
    // A node whose share was of no use joins by itself. A folder that is gone needs a new one in its place.
    if let (Nodes::Local(settings), true) = (&run.nodes, lost.is_some() && useless.is_empty()) {
        let peers = Vec::from_iter(view.members.iter().map(|member| member.address));
        nodes.add(&peers, *settings).map(drop).unwrap_or_else(say);
    }
    Ok(())
}

/// Starts a node in each local folder that has a share, and returns where every share is.
fn start_nodes(
    run: &Run,
    nodes: &mut LocalNodes,
    snapshot: &Snapshot,
) -> Result<Vec<(NodeId, SocketAddr)>, Error> {
    let (mut shares, mut writers, mut folders) = (Vec::new(), Vec::new(), Vec::new());
    for (writer, place) in snapshot.shares.iter().cloned() {
        match place {
            Place::Node(address) => shares.push((writer, address)),
            Place::Folder(folder) => {
                writers.push(writer);
                folders.push(folder);
            }
        }
    }
    if let Nodes::Local(settings) = run.nodes {
        shares.extend(writers.into_iter().zip(nodes.start_in(&folders, settings)?));
    }
    Ok(shares)
}
