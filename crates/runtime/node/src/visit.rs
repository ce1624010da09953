//! The node's end of a visit: a session that carries only frames, beside the client's and any other visit.

use std::net::Shutdown;
use std::thread;
use std::time::{Duration, Instant};

use spanvm_control::wire::{self, WireError};
use spanvm_control::{Downstream, HEARTBEAT, Reply, Upstream};
use spanvm_disk::RunId;
use spanvm_transport::{ClientReader, ClientStream, ClientWriter};
use spanvm_units::ViewId;

use crate::guest::Guest;
use crate::node::Node;
use crate::requests::refusal;
use crate::{account, spending};

/// A visitor that is refused comes again, and one that has given up must not keep a thread through a freeze.
const PATIENCE: Duration = Duration::from_secs(5);
/// How often the logs' notes are looked at, by a visitor that waits for them.
const NOTE_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) struct Visit<'a> {
    pub node: &'a Node,
    pub run: RunId,
    pub guest: &'a Guest,
    pub view: ViewId,
    pub mac: [u8; 6],
    pub notes_marks: bool,
}

impl Visit<'_> {
    pub fn serve(&self, mut client: ClientStream) -> Result<(), WireError> {
        let has_devices = || self.guest.with_board(self.view, |_, _| ()).is_some();
        let deadline = Instant::now() + PATIENCE;
        while has_devices() && !spending::may_release(self.guest, self.view) {
            if Instant::now() > deadline {
                return wire::send(&mut client, &refusal("the guest's snapshot is not yet marked as spent"));
            }
            thread::sleep(spending::INTERVAL);
        }
        if !has_devices() {
            return wire::send(&mut client, &refusal("this node does not run the devices in that view"));
        }
        wire::send(&mut client, &Reply::Done)?;
        let (mut reader, mut writer) = client.split();
        thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, || {
                self.listen(&mut reader);
                let _ = reader.socket().shutdown(Shutdown::Both);
            })?;
            let told = self.tell(&mut writer);
            let _ = writer.socket().shutdown(Shutdown::Both);
            told
        })
    }

    fn listen(&self, reader: &mut ClientReader) {
        while let Ok(Upstream::Frame(frame)) = wire::receive(reader) {
            self.guest.with_board(self.view, |board, _| board.handle_frame(&frame));
        }
    }

    /// Goes on until the view ends, or a heartbeat finds that the visitor has gone.
    fn tell(&self, writer: &mut ClientWriter) -> Result<(), WireError> {
        let (switch, guest) = (&self.node.switch, self.guest);
        let port = switch.plug_in_visitor(self.mac);
        let (mut changes, mut next_heartbeat, mut told_mark) = (0, Instant::now(), None);
        while let Some(frames) =
            guest.with_board(self.view, |board, released| switch.take_frames(board, released, &port))
        {
            if !frames.is_empty() && !self.await_notes(writer, &mut next_heartbeat)? {
                break;
            }
            // The status comes first, so that the visitor notes that the snapshot is spent, and the durable mark, before it sees anything.
            let has_new_mark = !frames.is_empty() && guest.durability().map(|it| it.mark) != told_mark;
            if Instant::now() >= next_heartbeat || has_new_mark {
                let Some(status) = account::status(self.run, guest) else { break };
                told_mark = status.durability.as_ref().map(|it| it.mark);
                wire::send(writer, &Downstream::Status(Box::new(status)))?;
                next_heartbeat = Instant::now() + HEARTBEAT;
            }
            frames.into_iter().try_for_each(|frame| wire::send(writer, &Downstream::Frame(frame)))?;
            changes =
                guest.wait_for_change(changes, next_heartbeat.saturating_duration_since(Instant::now()));
        }
        Ok(())
    }

    /// Waits until no recovery could take back what has been released, unless the view ends first. Only lapsed logs have to catch up.
    fn await_notes(
        &self,
        writer: &mut ClientWriter,
        next_heartbeat: &mut Instant,
    ) -> Result<bool, WireError> {
        let Some(log) = self.guest.redo_log().filter(|_| !self.notes_marks) else { return Ok(true) };
        let mark = log.mark();
        while log.floor() < mark {
            if Instant::now() >= *next_heartbeat {
                let status = account::status(self.run, self.guest).filter(|it| it.roster.view == self.view);
                let Some(status) = status else { return Ok(false) };
                wire::send(writer, &Downstream::Status(Box::new(status)))?;
                *next_heartbeat = Instant::now() + HEARTBEAT;
            }
            thread::sleep(NOTE_INTERVAL);
        }
        Ok(true)
    }
}
