//! A visitor's cable: it carries frames to whichever node runs the devices, and finds the next when that one fails.

use std::net::Shutdown;
use std::sync::Weak;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use parking_lot::Mutex;
use spanvm_control::{CallError, Downstream, GuestState, Request, Upstream, wire};
use spanvm_forward::{Forwarder, Station};
use spanvm_transport::{ClientReader, ClientWriter};

use crate::Error;
use crate::cluster::route;
use crate::cluster::target::Target;
use crate::host::waiting::Wait;

const SILENCE: Duration = Duration::from_secs(2);
const INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Link {
    pub station: Station,
    writer: Mutex<Option<ClientWriter>>,
    is_closed: AtomicBool,
}

impl Link {
    pub fn new() -> Self {
        Self { station: Station::visitor(), writer: Mutex::default(), is_closed: AtomicBool::new(false) }
    }

    /// Waits until the guest runs, and plugs in at the node with its devices.
    pub fn connect(&self, target: &mut Target) -> Result<ClientReader, Error> {
        let mut wait = Wait::begin();
        while !self.is_closed.load(Ordering::Relaxed) {
            let status = target.status()?;
            let roster = &status.roster;
            let (mac, notes_marks) = (self.station.mac(), target.has_state_folder());
            let request = Request::Visit { run: target.run, view: roster.view, mac, notes_marks };
            let open = |address| -> Result<_, CallError> {
                let mut connection = route::open(address, &target.keys, SILENCE)?;
                connection.order(&request).map(|()| connection.split())
            };
            let devices = roster.member(roster.devices).filter(|_| runs(status.state));
            if let Some((reader, writer)) = devices.and_then(|member| open(member.address).ok()) {
                *self.writer.lock() = Some(writer);
                return Ok(reader);
            }
            if status.state != GuestState::Frozen {
                wait.explain("for a way into the guest: see `spanvm status`; Ctrl-C gives up");
            }
            sleep(INTERVAL);
        }
        Err(Error::VisitCutShort)
    }

    /// Hands on the guest's frames, from one node after another, until the guest has ended or the link is closed.
    pub fn carry(&self, target: &mut Target, mut reader: ClientReader, to: &Weak<Forwarder>) -> Error {
        loop {
            match wire::receive(&mut reader) {
                Ok(Downstream::Frame(frame)) => to.upgrade().iter().for_each(|to| to.handle_frame(&frame)),
                Ok(Downstream::Status(status))
                    if runs(status.state) && !self.is_closed.load(Ordering::Relaxed) =>
                {
                    if let Err(error) = target.note_spending(&status) {
                        return error;
                    }
                }
                _ => {
                    let _ = reader.socket().shutdown(Shutdown::Both);
                    match self.connect(target) {
                        Ok(next) => reader = next,
                        Err(error) => return error,
                    }
                    to.upgrade().iter().for_each(|to| to.handle_new_session());
                }
            }
        }
    }

    /// A frame that cannot go now is lost, and the next session makes up for it.
    pub fn send(&self, frame: &[u8]) {
        let mut writer = self.writer.lock();
        if let Some(failed) =
            writer.take_if(|writer| wire::send(writer, &Upstream::Frame(frame.to_vec())).is_err())
        {
            let _ = failed.socket().shutdown(Shutdown::Both);
        }
    }

    pub fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }
}

fn runs(state: GuestState) -> bool {
    matches!(state, GuestState::Running | GuestState::Booting)
}
