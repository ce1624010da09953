//! `spanvm profile`: having every member watch its vCPUs at once.
//!
//! A profile is taken a second at a time, so a node that dies, or a guest that ends, loses only the last second.

use std::path::Path;
use std::sync::Once;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_control::{CallError, Connection, Description, Roster};
use spanvm_disk::RunId;
use spanvm_membership::Member;
use spanvm_profile::Profile;
use spanvm_symbols::{Sources, Symbols};
use spanvm_transport::Keys;
use spanvm_watch::{Findings, NodeProfile};

use crate::cluster::report::Survey;
use crate::cluster::target::Target;
use crate::host::fanout::fan_out;
use crate::{Error, Subject, say};

pub(super) const PIECE: Duration = Duration::from_secs(1);
pub(super) const PATIENCE: Duration = Duration::from_secs(10);

/// Watches a guest, and lists at most `rows` of each kind of thing. Names come from `image`, or else from the files
/// that a state folder says the guest was given.
pub fn profile(
    subject: &Subject,
    image: Option<&Path>,
    seconds: u32,
    rows: usize,
) -> Result<Findings, Error> {
    let mut target = Target::find(subject)?;
    let roster = wait_for_members(&mut target)?;
    let sources = match (image, subject) {
        (Some(image), _) => Sources {
            kernel: image.join("Image"),
            root_disk: Some(image.join("rootfs.ext4")),
            inputs: Vec::new(),
        },
        (None, Subject::State(state)) => state.run()?.sources,
        (None, Subject::Cluster { .. }) => Sources::default(),
    };
    let sum = Mutex::default();
    let nodes = fan_out(roster.members(), |member| {
        let mut node = NodeProfile { id: member.id, ..NodeProfile::default() };
        let outcome = watch(member, &target.keys, target.run, seconds, &mut node, &sum);
        (node, outcome)
    });
    match nodes.iter().filter(|(_, outcome)| outcome.is_err()).count() {
        0 => {}
        lost if lost == nodes.len() => {
            say("the guest ended, was suspended or fell silent before the profile did")
        }
        lost => say(format_args!("{lost} of the nodes did not answer to the end")),
    }
    let nodes = nodes.into_iter().map(|(node, _)| node).collect();
    Ok(Findings::new(nodes, &sum.into_inner(), &mut Symbols::load(&sources), rows))
}

/// A guest that is being loaded, or is slow to answer, is worth waiting for.
fn wait_for_members(target: &mut Target) -> Result<Roster, Error> {
    let waiting = Once::new();
    loop {
        match target.survey()? {
            Survey { best: Some(status), .. } => return Ok(status.roster),
            survey if survey.may_have_members() => {
                waiting.call_once(|| say("waiting for the guest to answer"))
            }
            survey => return target.check_not_suspended(&survey).and(Err(Error::NotRunning)),
        }
        thread::sleep(PIECE);
    }
}

pub(super) fn watch(
    member: &Member,
    keys: &Keys,
    run: RunId,
    seconds: u32,
    node: &mut NodeProfile,
    sum: &Mutex<Profile>,
) -> Result<(), CallError> {
    let mut connection = Connection::open(member.address, keys, PATIENCE)?;
    for _ in 0..seconds {
        let mut description = connection.describe()?;
        let (piece, profile) = take_piece(&mut connection, run, &mut description)?;
        node.seconds += piece.seconds;
        node.counts += &piece.counts;
        node.cost += &piece.cost;
        *sum.lock() += &profile;
    }
    Ok(())
}

/// Profiles a node that has just described itself, and brings that description up to date.
pub(super) fn take_piece(
    connection: &mut Connection,
    run: RunId,
    node: &mut Description,
) -> Result<(NodeProfile, Profile), CallError> {
    let profile = connection.profile(run, PIECE)?;
    let (before, after) =
        (std::mem::replace(node, connection.describe()?).usage.readings, &node.usage.readings);
    let piece = NodeProfile {
        id: node.member.id,
        seconds: after.uptime.saturating_sub(before.uptime).as_secs_f64(),
        counts: after.counts.since(&before.counts),
        cost: profile.total(),
    };
    Ok((piece, profile))
}
