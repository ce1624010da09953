//! What the guest's kernel says on its console that the user of a job must hear, since they never see that console.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use spanvm_job::printable;

use crate::Error;

const MOST_LINE_BYTES: usize = 1024;
/// A panic is followed by a call trace, and little else.
const TAIL_BYTES: u64 = 256 << 10;

/// How Linux begins a line before its clock has started.
const EARLY: &[u8] = b"[    0.000000] ";

/// What guest/linux/initramfs/emulate-x86-64 logs.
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
    let advice = "the guest emulates x86-64 programs, without AVX, and 20 to 45 times more slowly than the host would run them";
    line.contains(EMULATING).then(|| advice.into())
}

/// Finds a panic that comes before the kernel's clock has started. Linux has not read `panic=-1` by then, and spins for ever
/// unless it was built to reset, as an image's kernel is. It also finds a kernel that leaves vCPUs unused.
pub(crate) struct BootWatch {
    /// The console's log, until it shows that the kernel has got further. So no program can have written what is looked at.
    log: Option<PathBuf>,
}

impl BootWatch {
    pub fn new(log: PathBuf) -> Self {
        Self { log: Some(log) }
    }

    pub fn check(&mut self) -> Result<(), Error> {
        let Some(log) = self.log.clone() else { return Ok(()) };
        let mut head = Vec::new();
        // A log that cannot be read now is tried again.
        let _ = File::open(&log).and_then(|file| file.take(TAIL_BYTES).read_to_end(&mut head));
        for line in head.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n")) {
            match line.strip_prefix(EARLY) {
                Some(text) if text.starts_with(b"Kernel panic - ") => {
                    return Err(Error::Panicked { quote: panic_in(&log).unwrap_or_default(), log });
                }
                Some(text) => vcpu_limit_in(&printable(text))
                    .map_or(Ok(()), |most| Err(Error::KernelDropsVcpus(most)))?,
                None => {
                    self.log = None;
                    break;
                }
            }
        }
        Ok(())
    }
}

/// How many vCPUs Linux can use, if this is its line about one that is beyond them.
fn vcpu_limit_in(line: &str) -> Option<usize> {
    let limit = || Some(line.split_once("is greater than nr_cpus option value [")?.1);
    line.strip_prefix("Invalid cpuid [").or_else(limit)?.split_once(']')?.0.parse().ok()
}

/// The reason that the kernel gave, if the log ends with a panic.
pub(crate) fn panic_in(log: &Path) -> Option<String> {
    find_at_end(log, "Kernel panic - ")
}

/// How many vCPUs the kernel can use, if guest/linux/initramfs/init.c has refused it for that.
pub(crate) fn usable_vcpus_in(log: &Path) -> Option<usize> {
    const ADVICE: &str = "of its vCPUs: give --cpus ";
    find_at_end(log, ADVICE)?.strip_prefix(ADVICE)?.split(' ').next()?.parse().ok()
}

/// Some text near the log's end, with the rest of its line.
fn find_at_end(log: &Path, text: &str) -> Option<String> {
    let (mut file, mut tail) = (File::open(log).ok()?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata().ok()?.len().saturating_sub(TAIL_BYTES))).ok()?;
    file.read_to_end(&mut tail).ok()?;
    let mut lines =
        tail.split(|&byte| byte == b'\n').map(|line| printable(&line[..line.len().min(MOST_LINE_BYTES)]));
    lines.find_map(|line| Some(line[line.find(text)?..].trim_end().to_owned()))
}
