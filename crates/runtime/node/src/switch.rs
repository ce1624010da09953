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
/// How many frames the guest may have sent since one that is repeated. The devices can leave this node and come back, and by
/// then TCP's sequence numbers may have come round, so that old bytes would pass for new. These hold under half of them.
const MOST_AGE_FRAMES: u64 = 1 << 20;

type Mac = [u8; 6];

#[derive(Default)]
pub(crate) struct Switch {
    ports: Mutex<Vec<Weak<Port>>>,
    /// The last that were for the client, whether or not it got them, each with how many the guest had sent. Taken before `ports`.
    latest: Mutex<VecDeque<(u64, Vec<u8>)>>,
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
    /// The guest has sent `sent_frames` so far.
    pub fn plug_in_client(&self, sent_frames: u64) -> Arc<Port> {
        let (latest, mut queue) = (self.latest.lock(), Queue::default());
        let fresh = latest.iter().filter(|(then, _)| then + MOST_AGE_FRAMES > sent_frames);
        fresh.for_each(|(_, frame)| queue.push(frame));
        self.plug_in(None, queue)
    }

    pub fn plug_in_visitor(&self, visitor: Mac) -> Arc<Port> {
        self.plug_in(Some(visitor), Queue::default())
    }

    fn plug_in(&self, visitor: Option<Mac>, queue: Queue) -> Arc<Port> {
        let port = Arc::new(Port { visitor, queue: Mutex::new(queue) });
        let mut ports = self.ports.lock();
        ports.retain(|port| port.strong_count() > 0);
        ports.push(Arc::downgrade(&port));
        port
    }

    /// Sorts the frames that the board has released, and returns all that wait at one port.
    pub fn take_frames(&self, board: &mut Board, released: &Mark, own: &Port) -> Vec<Vec<u8>> {
        board.take_frames(released).iter().for_each(|frame| self.deliver(frame, released.frames));
        std::mem::take(&mut *own.queue.lock()).frames
    }

    fn deliver(&self, frame: &[u8], sent_frames: u64) {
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
            latest.push_back((sent_frames, frame.to_vec()));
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
        let (_visit, broken) = (switch.plug_in_visitor(visitor), switch.plug_in_client(0));
        for_client[..300].iter().for_each(|frame| switch.deliver(frame, 300));
        drop(broken);
        for_client[300..].iter().for_each(|frame| switch.deliver(frame, 600));
        switch.deliver(&visitor, 601);
        switch.deliver(&[0; 65_000], 602);
        assert!(switch.plug_in_client(602).queue.lock().frames == for_client[600 - LATEST_FRAMES..]);
        assert!(switch.plug_in_visitor([4; 6]).queue.lock().frames.is_empty());
    }

    #[test]
    fn frames_from_before_the_devices_were_away_for_a_round_of_sequence_numbers_are_not_repeated() {
        let (switch, half_round) = (Switch::default(), (1 << 31) / 1460);
        switch.deliver(b"before", 1);
        assert!(switch.plug_in_client(half_round).queue.lock().frames.is_empty());
        switch.deliver(b"behind", half_round + 1);
        assert!(switch.plug_in_client(half_round + 1).queue.lock().frames == [b"behind"]);
    }
}
