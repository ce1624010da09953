//! The guest as this node reports it to clients.

use std::fs;

use spanvm_control::{GuestState, GuestStatus, Rollback, Roster, Usage};
use spanvm_disk::redo::Durability;
use spanvm_disk::{Health, RunId};
use spanvm_membership::State;
use spanvm_units::NodeId;

use crate::guest::Guest;
use crate::spending;

/// `None` while this node is not a member, or no longer is.
pub(crate) fn status(run: RunId, guest: &Guest) -> Option<GuestStatus> {
    let view = guest.view().filter(|_| guest.departure().is_none())?;
    let status = guest.status();
    let mut membership = status.membership;
    let spent_through = spending::spent_through(&membership);
    let has_unspent_snapshot = membership.last_snapshot.as_ref().is_some_and(|it| !it.is_given_up);
    let knows_client = !guest.awaits_first_mark();
    let board =
        guest.with_board(view.id, |board, released| (board.halt(released).is_some(), released.client));
    let has_halted = board.is_some_and(|(has_halted, _)| has_halted);
    let has_hung_worker = guest.has_hung_worker();
    if has_hung_worker {
        (membership.protected, membership.survives) = (false, 0);
        membership.advice = Some("A worker of this node hangs: check its server's disk and memory.".into());
    }
    // A client cannot fetch a guest's end while that lacks a node, and the operator must be able to give it one.
    let lacks_a_node = membership.state == State::Frozen || membership.abandoned.is_some();
    let state = match membership.state {
        _ if has_halted && !lacks_a_node => GuestState::Stopped,
        _ if has_hung_worker => GuestState::Frozen,
        // Without protection nothing is ever committed.
        State::Booting if !view.shape.protect => GuestState::Running,
        State::Booting => GuestState::Booting,
        State::Running => GuestState::Running,
        State::Recovering => GuestState::Recovering,
        State::Frozen => GuestState::Frozen,
        State::Stopped => return None,
    };
    let disks = guest.disks().health();
    if let Health::Degraded(why) = &disks {
        membership.history.push(format!("disk trouble: {why}"));
    }
    let durability = guest.durability();
    let advice = [membership.advice, durability.as_ref().and_then(advice_on_logs)];
    let mut roster = Roster::from(&*view);
    if membership.view == view.id {
        roster.replicas = membership.replicas;
    }
    Some(GuestStatus {
        run,
        shape: view.shape,
        state,
        protected: membership.protected,
        survives: membership.survives,
        epoch: membership.epoch,
        leader: membership.leader,
        roster,
        awaited: if membership.can_spare_silent { Vec::new() } else { membership.silent },
        outlivable: membership.outlivable,
        abandoned: membership.abandoned,
        failovers: membership.failovers,
        history: membership.history,
        rollback: status.rollback.map(|last| Rollback {
            view: last.view,
            epoch: last.epoch,
            work_lost: last.work_lost,
        }),
        detail: advice.into_iter().flatten().reduce(|first, second| format!("{first} {second}")),
        disks,
        confirmed: guest.disks().confirmed(),
        suspension: membership.suspension,
        spent_through,
        has_unspent_snapshot,
        client: board.map(|(_, client)| client).filter(|_| knows_client),
        durability,
    })
}

fn advice_on_logs(Durability { late, has_lapsed, .. }: &Durability) -> Option<String> {
    let nodes = Vec::from_iter(late.iter().map(NodeId::to_string)).join(" and node ");
    match late[..] {
        [] => {
            has_lapsed.then(|| "A power cut would lose the guest, until its redo logs have caught up.".into())
        }
        _ if *has_lapsed => Some(format!(
            "A power cut would lose the guest, until the redo log of node {nodes} has caught up. Its disk is full, failing or hung."
        )),
        [_] => Some(format!(
            "The redo log of node {nodes} is behind, since its disk is full, failing or hung. A power cut would need every other node's folder."
        )),
        _ => Some(format!(
            "Output waits, since the redo logs of node {nodes} are behind. Their disks are full, failing or hung."
        )),
    }
}

pub(crate) fn usage(guest: Option<&Guest>, build: &str) -> Usage {
    let readings = guest.map(Guest::readings).unwrap_or_default();
    Usage {
        readings,
        peak_resident_bytes: peak_resident_bytes().unwrap_or(0),
        backlog: None,
        build: build.into(),
    }
}

fn peak_resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<u64>().ok()? << 10)
}
