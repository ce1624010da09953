//! The guest's network as a switch: one port for the client, and one for each visitor.
//!
//! Whichever session takes frames from the board sorts them for all. Nothing here needs to survive, since a station
//! that plugs in again has TCP send whatever was lost. The guest's programs can see that prompt as an error, so the
//! client's port begins with its latest frames once more, and seldom lacks any.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use spanvm_board::{Board, Mark};

/// What one port may hold back for its session. More is dropped.
const PORT_BYTES: usize = 2 << 20;
/// Several windows of a connection. A guest whose frames go unanswered repeats the ones that matter.
const LATEST_FRAMES: usize = 512;
/// The client's gateway asks for no longer frames.
const ETHERNET_BYTES: usize = 1514;

type Mac = [u8; 6];

#[derive(Default)]
pub(crate) struct Switch {
    ports: Mutex<Vec<Weak<Port>>>,
    /// The last that were for the client, whether or not it got them. Taken before `ports`.
    latest: Mutex<VecDeque<Vec<u8>>>,
}

/// Dropping it unplugs it.
pub(crate) struct Port {
    /// The client has none, and gets all that is for no visitor.
    visitor: Option<Mac>,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    frames: Vec<Vec<u8>>,
    bytes: usize,
}

impl Queue {
    fn push(&mut self, frame: &[u8]) {
        if self.bytes < PORT_BYTES {
            self.bytes += frame.len();
            self.frames.push(frame.to_vec());
        }
    }
}

impl Switch {
    pub fn plug_in(&self, visitor: Option<Mac>) -> Arc<Port> {
        let latest = self.latest.lock();
        let mut queue = Queue::default();
        if visitor.is_none() {
            latest.iter().for_each(|frame| queue.push(frame));
        }
        let port = Arc::new(Port { visitor, queue: Mutex::new(queue) });
        let mut ports = self.ports.lock();
        ports.retain(|port| port.strong_count() > 0);
        ports.push(Arc::downgrade(&port));
        port
    }

    /// Sorts the frames that the board has released, and returns all that wait at one port.
    pub fn take_frames(&self, board: &mut Board, released: &Mark, own: &Port) -> Vec<Vec<u8>> {
        board.take_frames(released).iter().for_each(|frame| self.deliver(frame));
        std::mem::take(&mut *own.queue.lock()).frames
    }

    fn deliver(&self, frame: &[u8]) {
        let Some(&destination) = frame.first_chunk::<6>() else { return };
        let mut latest = self.latest.lock();
        let ports: Vec<_> = self.ports.lock().iter().filter_map(Weak::upgrade).collect();
        let visitor = ports.iter().find_map(|port| port.visitor.filter(|&mac| mac == destination));
        let is_multicast = destination[0] & 1 == 1;
        for port in ports.iter().filter(|port| is_multicast || port.visitor == visitor) {
            port.queue.lock().push(frame);
        }
        if visitor.is_none() && frame.len() <= ETHERNET_BYTES {
            if latest.len() == LATEST_FRAMES {
                latest.pop_front();
            }
            latest.push_back(frame.to_vec());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_begins_with_its_latest_frames_whether_it_was_away_or_its_session_broke() {
        let (switch, visitor) = (Switch::default(), [2; 6]);
        let for_client = Vec::from_iter((0..600u64).map(|number| (number << 8).to_le_bytes().to_vec()));
        let (_visit, broken) = (switch.plug_in(Some(visitor)), switch.plug_in(None));
        for_client[..300].iter().for_each(|frame| switch.deliver(frame));
        drop(broken);
        for_client[300..].iter().for_each(|frame| switch.deliver(frame));
        switch.deliver(&visitor);
        switch.deliver(&[0; 65_000]);
        assert!(switch.plug_in(None).queue.lock().frames == for_client[600 - LATEST_FRAMES..]);
        assert!(switch.plug_in(Some([4; 6])).queue.lock().frames.is_empty());
    }
}
