//! `spanvm resize`: more RAM and vCPUs for a running guest.
//!
//! The nodes make the room and offer it, and the guest's runner answers once Linux has it all. That answer follows a commit, so
//! no failover takes the new size back. Every request names a total, and so may be made twice.

use std::thread::sleep;
use std::time::Duration;

use spanvm_control::{CallError, Reply, Request};
use spanvm_job::record::{Kind, Record};

use crate::cluster::route;
use crate::cluster::survivor::PATIENCE;
use crate::cluster::target::Target;
use crate::cluster::visit::Visit;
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
    let added_bytes = memory.map_or(Ok(0), |memory| offer(&mut target, memory))?;
    take_up(&target, vcpus.unwrap_or(0), added_bytes).map(drop)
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
