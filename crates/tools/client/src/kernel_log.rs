//! What the guest's kernel says on its console that the user of a job must hear, since they never see that console.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;

use spanvm_job::printable;

const MOST_LINE_BYTES: usize = 1024;
/// A panic is followed by a call trace, and little else.
const TAIL_BYTES: u64 = 256 << 10;

/// What guest/linux/overlay/usr/lib/spanvm/emulate-x86-64 logs.
const EMULATING: &str = "x86-64 programs are emulated from now on";

/// Finds what a job's exit status would hide: a process that was killed for memory, or one that is emulated.
#[derive(Default)]
pub(crate) struct KernelWatch {
    line: Vec<u8>,
}

impl KernelWatch {
    /// Takes the console's next bytes, and returns a sentence for each finding.
    pub fn handle_output(&mut self, bytes: &[u8]) -> Vec<String> {
        let mut findings = Vec::new();
        for &byte in bytes {
            if byte == b'\n' {
                let line = printable(&std::mem::take(&mut self.line));
                findings.extend(kill_in(&line).or_else(|| emulation_in(&line)));
            } else if self.line.len() < MOST_LINE_BYTES {
                self.line.push(byte);
            }
        }
        findings
    }
}

fn kill_in(line: &str) -> Option<String> {
    let (_, victim) = line.split_once("Out of memory: Killed process ")?;
    let (victim, _) = victim.split_once(" total-vm")?;
    Some(format!("the guest ran out of memory, and killed process {victim}: raise --memory"))
}

fn emulation_in(line: &str) -> Option<String> {
    let advice = "the guest emulates x86-64 programs, without AVX, and several times more slowly than it runs riscv64 ones";
    line.contains(EMULATING).then(|| advice.into())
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
