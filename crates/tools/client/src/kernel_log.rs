//! What the guest's kernel says on its console that the user of a job must hear, since they never see that console.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;

use spanvm_job::printable;

const MOST_LINE_BYTES: usize = 1024;
/// A panic is followed by a call trace, and little else.
const TAIL_BYTES: u64 = 256 << 10;

/// Finds the processes that were killed for memory. Their parents may well carry on, and exit with 0.
#[derive(Default)]
pub(crate) struct KillWatch {
    line: Vec<u8>,
}

impl KillWatch {
    /// Takes the console's next bytes, and returns a sentence for each kill.
    pub fn handle_output(&mut self, bytes: &[u8]) -> Vec<String> {
        let mut kills = Vec::new();
        for &byte in bytes {
            if byte == b'\n' {
                kills.extend(kill_in(&printable(&std::mem::take(&mut self.line))));
            } else if self.line.len() < MOST_LINE_BYTES {
                self.line.push(byte);
            }
        }
        kills
    }
}

fn kill_in(line: &str) -> Option<String> {
    let (_, victim) = line.split_once("Out of memory: Killed process ")?;
    let (victim, _) = victim.split_once(" total-vm")?;
    Some(format!("the guest ran out of memory, and killed process {victim}: raise --memory"))
}

/// The reason that the kernel gave, if the log ends with a panic.
pub(crate) fn panic_in(log: &Path) -> Option<String> {
    let (mut file, mut tail) = (File::open(log).ok()?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata().ok()?.len().saturating_sub(TAIL_BYTES))).ok()?;
    file.read_to_end(&mut tail).ok()?;
    let mut lines =
        tail.split(|&byte| byte == b'\n').map(|line| printable(&line[..line.len().min(MOST_LINE_BYTES)]));
    lines.find_map(|line| Some(line[line.find("Kernel panic - ")?..].trim_end().to_owned()))
}
