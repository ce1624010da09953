//! The judge of output: it reads whatever any node releases, even a node that has been dropped.
//!
//! No released byte may ever be contradicted, and in the end every ticket must have been printed once.

use spanvm_board::{Board, Halt, Mark, StreamId};

use crate::{Violation, ensure};

/// The guest adds the line of a failed check to this.
const PLATFORM_REASON: u32 = 0xf000_0000;

#[derive(Default)]
pub(crate) struct Client {
    transcript: Vec<u8>,
    pub finished: bool,
}

impl Client {
    pub fn read(&mut self, board: &Board, released: &Mark) -> Result<(), Violation> {
        let output = board.output(StreamId::Console, 0, released).bytes;
        let (old, new) = output.split_at(output.len().min(self.transcript.len()));
        ensure!(self.transcript.starts_with(old), "released output was contradicted");
        self.transcript.extend(new);
        match board.halt(released) {
            None => Ok(()),
            Some(Halt::Shutdown { reason: 0 }) => self.finish(output.len()),
            Some(Halt::Shutdown { reason }) => {
                Err(Violation(format!("line {} of the guest failed", reason - PLATFORM_REASON)))
            }
            Some(Halt::DiskFailed) => Err(Violation("a disk failed".into())),
            Some(Halt::Reboot) => Err(Violation("the guest asked for a reboot".into())),
        }
    }

    pub fn bytes_read(&self) -> usize {
        self.transcript.len()
    }

    fn finish(&mut self, output_bytes: usize) -> Result<(), Violation> {
        ensure!(output_bytes == self.transcript.len(), "released output was taken back");
        let records = self.transcript.as_chunks().0.iter();
        let mut tickets: Vec<u32> = records.map(|&record| u32::from_le_bytes(record) >> 8).collect();
        tickets.sort_unstable();
        ensure!(
            tickets.iter().copied().eq(0..tickets.len() as u32),
            "tickets were lost or repeated: {tickets:?}"
        );
        self.finished = true;
        Ok(())
    }
}
