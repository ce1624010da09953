//! `spanvm resize`: more RAM and vCPUs for a running guest.
//!
//! The nodes make the room and offer it, and the guest's runner answers once Linux has it all. That answer follows a commit, so
//! no failover takes the new size back. Every request names a total, and so may be made twice.

use std::thread::sleep;
use std::time::Duration;

use spanvm_capacity::Bytes;
use spanvm_control::{CallError, GuestStatus, Reply, Request};
use spanvm_job::record::{Kind, Record};
use spanvm_transport::Keys;
use spanvm_units::Member;

use crate::cluster::route;
use crate::cluster::survivor::PATIENCE;
use crate::cluster::target::Target;
use crate::cluster::visit::Visit;
use crate::host::fanout::try_fan_out;
use crate::host::waiting::Wait;
use crate::{Error, Size, Subject};

const INTERVAL: Duration = Duration::from_millis(100);

/// Returns once the guest has so many vCPUs and so much RAM. If either is refused, neither has changed.
pub fn resize(subject: &Subject, vcpus: Option<u16>, memory: Option<Size>) -> Result<(), Error> {
    let mut target = Target::find(subject)?;
    if !target.has_image()? {
        return Err(Error::NoImage);
    }
    let (most, present) = (target.status()?.shape.vcpus, take_up(&target, 0, 0)?);
    match vcpus {
        Some(vcpus) if vcpus > most => Err(format!("it may have {most} vCPUs at most, by its --max-cpus")),
        Some(vcpus) if u32::from(vcpus) < present => {
            Err(format!("it has {present} vCPUs, and cannot shrink"))
        }
        _ => Ok(()),
    }
    .map_err(Error::ResizeRefused)?;
    // A local guest may be larger than its machine, and then never uses all of its memory.
    if let Some(memory) = memory
        && !matches!(subject, Subject::State(state) if state.run()?.is_local())
    {
        check_room_for_logs(&target.status()?, &target.keys, memory)?;
    }
    let added_bytes = memory.map_or(Ok(0), |memory| offer(&mut target, memory))?;
    take_up(&target, vcpus.unwrap_or(0), added_bytes).map(drop)
}

/// Redo logs grow with the guest's RAM. A folder that does not say how much room it has is left to the logs' own rules.
fn check_room_for_logs(status: &GuestStatus, keys: &Keys, memory: Size) -> Result<(), Error> {
    let Some(logs) = &status.durability else { return Ok(()) };
    let more =
        f64::from(memory.pages().saturating_sub(status.shape.ram_pages)) / f64::from(status.shape.ram_pages);
    let members = || status.roster.members();
    let check = |member: &Member| {
        let sharers = members().filter(|other| other.file_system == member.file_system).count();
        let needed = (logs.most_bytes as f64 * more) as u64 * sharers as u64;
        match route::open(member.address, keys, PATIENCE).and_then(|mut it| it.call(&Request::Room)) {
            Ok(Reply::Room(Some(free))) if free < needed => {
                Err(Error::NoRoomForLog(member.address, Bytes(needed - free)))
            }
            _ => Ok(()),
        }
    };
    try_fan_out(members(), check).map(drop)
}

/// Returns how much the guest has been offered beyond the RAM that it booted with.
fn offer(target: &mut Target, memory: Size) -> Result<u64, Error> {
    let (request, mut wait) = (Request::Grow { run: target.run, ram_bytes: memory.0 }, Wait::begin());
    loop {
        let roster = target.status()?.roster;
        let ask = |address| route::open(address, &target.keys, PATIENCE)?.call(&request);
        match roster.member(roster.devices).map(|member| ask(member.address)) {
            Some(Ok(Reply::Offered(Some(bytes)))) => return Ok(bytes),
            Some(Err(CallError::Refused(reason))) => return Err(Error::ResizeRefused(reason)),
            _ => wait.explain("for the nodes to make room, after any repair or join: see `spanvm status`"),
        }
        sleep(INTERVAL);
    }
}

/// Has the guest use at least so many vCPUs and so much added RAM. Returns how many vCPUs it uses.
fn take_up(target: &Target, vcpus: u16, added_bytes: u64) -> Result<u32, Error> {
    let request = Record { mode: vcpus.into(), number: added_bytes, ..Record::new(Kind::Grow) };
    Visit::open(target, None)?.ask(&request.encode()).map_err(|error| match error {
        Error::VisitFailed(reason) => Error::ResizeRefused(reason),
        error => error,
    })
}
