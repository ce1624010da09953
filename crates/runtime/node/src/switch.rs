//! The guest's network as a switch: one port for the client, and one for each visitor.
//!
//! Whichever session takes frames from the board sorts them for all. Nothing here needs to survive, since a station
//! that plugs in again has TCP send whatever was lost.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use spanvm_board::{Board, Mark};

/// What one port may hold back for its session. More is dropped.
const PORT_BYTES: usize = 2 << 20;

type Mac = [u8; 6];

#[derive(Default)]
pub(crate) struct Switch {
    ports: Mutex<Vec<Weak<Port>>>,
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

impl Switch {
    pub fn plug_in(&self, visitor: Option<Mac>) -> Arc<Port> {
        let port = Arc::new(Port { visitor, queue: Mutex::default() });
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
        let ports: Vec<_> = self.ports.lock().iter().filter_map(Weak::upgrade).collect();
        let visitor = ports.iter().find_map(|port| port.visitor.filter(|&mac| mac == destination));
        let is_multicast = destination[0] & 1 == 1;
        for port in ports.iter().filter(|port| is_multicast || port.visitor == visitor) {
            let mut queue = port.queue.lock();
            if queue.bytes < PORT_BYTES {
                queue.bytes += frame.len();
                queue.frames.push(frame.to_vec());
            }
        }
    }
}
