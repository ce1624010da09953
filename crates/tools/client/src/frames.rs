//! The network frames on their way to the guest.
//!
//! A change of view loses those that were in flight, or not yet committed. TCP would send them again, but it doubles its
//! wait each time, and a join is four views in a row. So each session begins by repeating the latest frames.

use std::collections::VecDeque;

/// Beyond this, frames are dropped, as a switch would drop them.
const MOST_WAITING: usize = 4096;
/// That is more than one connection's window.
const REPEATED: usize = 128;

/// The frames that wait, after the latest that were taken. They are numbered from zero.
#[derive(Default)]
pub(crate) struct Frames {
    queue: VecDeque<Vec<u8>>,
    first: usize,
}

impl Frames {
    pub fn push(&mut self, frame: Vec<u8>) {
        if self.queue.len() < REPEATED + MOST_WAITING {
            self.queue.push_back(frame);
        }
    }

    /// What a session has yet to send. It begins with `next` at zero.
    pub fn take(&mut self, next: &mut usize) -> Vec<Vec<u8>> {
        let taken = self.queue.iter().skip(next.saturating_sub(self.first)).cloned().collect();
        *next = self.first + self.queue.len();
        self.first += self.queue.drain(..self.queue.len().saturating_sub(REPEATED)).count();
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn session_sends_each_frame_once_and_the_next_repeats_the_latest() {
        let (mut frames, mut first, mut second) = (Frames::default(), 0, 0);
        let numbered = |numbers: std::ops::Range<u8>| Vec::from_iter(numbers.map(|number| vec![number]));
        numbered(0..200).into_iter().for_each(|frame| frames.push(frame));
        assert_eq!(frames.take(&mut first), numbered(0..200));
        frames.push(vec![200]);
        assert_eq!(frames.take(&mut first), numbered(200..201));
        assert_eq!(frames.take(&mut second), numbered(201 - REPEATED as u8..201));
        assert!(frames.take(&mut second).is_empty());
    }
}
