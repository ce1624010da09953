//! The world that a power cut does not take back: a client that forgets confirmed input, and the guest's disk.
//!
//! The disk takes a write as soon as it is sent, which is the worst case for one that comes too early. The guest checks what it reads.

use std::collections::BTreeMap;

use spanvm_board::{Board, DiskOp, DiskRequest, Mark, StreamId};
use spanvm_units::ViewId;

use crate::{Violation, ensure};

/// As in `exchange.h`.
pub(crate) const DISK_BYTES: u64 = 4 * 512;
const INPUT_MODULUS: u64 = 251;

#[derive(Default)]
pub(crate) struct Outside {
    pub confirmed_input: u64,
    pub output_bytes: usize,
    last_heard: ViewId,
    sectors: BTreeMap<u64, Vec<u8>>,
    /// One past the id of the last write.
    written_through: u64,
}

impl Outside {
    /// Offers the console so many more bytes.
    pub fn type_in(board: &mut Board, bytes: u64) {
        let first = board.mark().input[StreamId::Console.index()];
        let input = Vec::from_iter((first..first + bytes).map(|offset| (offset % INPUT_MODULUS) as u8));
        board.handle_input(StreamId::Console, first, &input);
    }

    /// Takes the confirmation of input, from any node. A client listens only to the newest view, which must take none back.
    pub fn hear(&mut self, view: ViewId, released: &Mark) -> Result<(), Violation> {
        let input = released.input[StreamId::Console.index()];
        ensure!(
            view < self.last_heard || input >= self.confirmed_input,
            "confirmed input was asked for again"
        );
        (self.confirmed_input, self.last_heard) =
            (self.confirmed_input.max(input), self.last_heard.max(view));
        Ok(())
    }

    /// The newest view's board must have done all that the world has seen.
    pub fn check(&self, board: &Board, output_bytes: usize) -> Result<(), Violation> {
        let (mark, console) = (board.mark(), StreamId::Console.index());
        ensure!(mark.output[console] >= output_bytes as u64, "released output was taken back");
        ensure!(mark.input[console] >= self.confirmed_input, "confirmed input was lost");
        ensure!(
            mark.disk_requests >= self.written_through,
            "the disk has a write that the guest has not made"
        );
        Ok(())
    }

    pub fn serve(&mut self, request: &DiskRequest) -> Vec<u8> {
        match &request.op {
            DiskOp::Read { offset, len } => {
                self.sectors.get(offset).cloned().unwrap_or(vec![0; *len as usize])
            }
            DiskOp::Write { offset, data } => {
                self.sectors.insert(*offset, data.to_vec());
                self.written_through = self.written_through.max(request.id + 1);
                Vec::new()
            }
            DiskOp::Zero { .. } | DiskOp::Flush => unreachable!("the guest only reads and writes"),
        }
    }
}
