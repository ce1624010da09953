//! Whether a job that has succeeded has left work on its root disk, which would end with the guest.
//!
//! The rule: the disk is kept if what has stayed on it is much beside the results that have left. If none have, any work is
//! much. A log is no result, and a scratch file is no work unless the job has little else to show.
//!
//! `guest/linux/runner/tally.c` counts. This file is part of the wire format: see `make protocol`.

use std::fmt;

use crate::printable;

/// Less work than this is never much beside a result.
const LITTLE_BYTES: u64 = 32 << 10;
/// This much work always is, so the runner sends no archive beside it.
const MUCH_BYTES: u64 = 1 << 20;
/// A job that has taken this long is too dear to repeat, so a few lines do not pass for its result.
const LONG_JOB_SECONDS: u64 = 300;
/// A short job with any result may leave so much in scratch files.
const SHORT_JOBS_SCRATCH_BYTES: u64 = 8 << 20;
/// How many times its results a job's scratch files may be.
const SCRATCH_BYTES_PER_RESULT_BYTE: u64 = 1000;

/// What a job has written, by where it has gone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    seconds: u64,
    /// How many files were sent, be they empty or inputs.
    sent_files: u64,
    /// What the job has written in the files that were sent, but for logs.
    result_bytes: u64,
    log_bytes: u64,
    /// What it has written to `--disk`.
    disk_bytes: u64,
    stdout_bytes: u64,
    /// What has stayed, outside the places for scratch files.
    work_bytes: u64,
    scratch_bytes: u64,
    /// The largest folders or files that have stayed, with their bytes.
    spots: Vec<(u64, String)>,
}

/// The places that a run was given for its results.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlets {
    /// Whether it has an `--out`.
    pub has_out: bool,
    /// Whether it has any other, such as a `--disk`.
    pub has_other: bool,
}

/// What becomes of a job that has succeeded, and of its root disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The disk has nothing to want.
    Free,
    /// It may have.
    Keep,
    /// It has the work that `--out` lacks, so the run has failed.
    Fail,
}

impl Tally {
    /// Reads the data of a [`Kind::Tally`](crate::record::Kind::Tally).
    pub fn decode(mut data: &[u8]) -> Option<Self> {
        let word = |data: &mut &[u8]| {
            let (word, rest) = data.split_first_chunk()?;
            *data = rest;
            Some(u64::from_le_bytes(*word))
        };
        let mut tally = Self {
            seconds: word(&mut data)?,
            sent_files: word(&mut data)?,
            result_bytes: word(&mut data)?,
            log_bytes: word(&mut data)?,
            disk_bytes: word(&mut data)?,
            stdout_bytes: word(&mut data)?,
            work_bytes: word(&mut data)?,
            scratch_bytes: word(&mut data)?,
            spots: Vec::new(),
        };
        while let Some(bytes) = word(&mut data) {
            let end = data.iter().position(|&byte| byte == 0)?;
            tally.spots.push((bytes, printable(&data[..end])));
            data = &data[end + 1..];
        }
        Some(tally)
    }

    /// Applies the rule.
    pub fn judge(&self, outlets: Outlets) -> Verdict {
        let in_files = self.result_bytes.saturating_add(self.disk_bytes);
        let is_long = self.seconds >= LONG_JOB_SECONDS;
        let prints_its_result = !outlets.has_out && !outlets.has_other && !is_long;
        let results = if prints_its_result { self.stdout_bytes } else { in_files };
        let much_bytes = if results == 0 { 1 } else { in_files.clamp(LITTLE_BYTES, MUCH_BYTES) };
        let excused_scratch_bytes = match in_files.saturating_mul(SCRATCH_BYTES_PER_RESULT_BYTE) {
            0 => self.stdout_bytes,
            bytes if is_long => bytes,
            bytes => bytes.max(SHORT_JOBS_SCRATCH_BYTES),
        };
        let scratch_is_work = self.scratch_bytes >= MUCH_BYTES.max(excused_scratch_bytes);
        let has_work = self.work_bytes >= much_bytes || scratch_is_work;
        let is_out_empty = outlets.has_out && in_files == 0 && self.log_bytes == 0;
        // An empty file can be a true result, beside a few notes.
        let lacks_it = self.sent_files == 0 || self.work_bytes >= LITTLE_BYTES || scratch_is_work;
        match (has_work, is_out_empty) {
            (true, true) if lacks_it => Verdict::Fail,
            (false, false) => Verdict::Free,
            _ => Verdict::Keep,
        }
    }

    /// The folder or file in which the work is likeliest to be.
    pub fn likeliest_spot(&self) -> Option<&str> {
        self.spots_by_size().next().map(|(_, path)| &path[..])
    }

    fn spots_by_size(&self) -> impl Iterator<Item = &(u64, String)> {
        let mut spots = Vec::from_iter(&self.spots);
        spots.sort_by_key(|(bytes, _)| std::cmp::Reverse(*bytes));
        spots.into_iter()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let named = self.spots.iter().fold(0, |sum: u64, (bytes, _)| sum.saturating_add(*bytes));
        let rest = self.work_bytes.saturating_add(self.scratch_bytes).saturating_sub(named);
        let spots = self.spots_by_size().map(|(bytes, path)| format!("{} in {path}", amount(*bytes)));
        let parts = Vec::from_iter(spots.chain((rest > 0).then(|| format!("{} elsewhere", amount(rest)))));
        write!(f, "the command wrote files that did not leave the guest: {}", parts.join(", "))
    }
}

fn amount(bytes: u64) -> String {
    match [("TiB", 40), ("GiB", 30), ("MiB", 20), ("KiB", 10)].iter().find(|(_, shift)| bytes >> shift > 0) {
        Some((unit, shift)) => format!("{:.1} {unit}", bytes as f64 / (1_u64 << shift) as f64),
        None => format!("{bytes} bytes"),
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;

    const NONE: Outlets = Outlets { has_out: false, has_other: false };
    const OUT: Outlets = Outlets { has_out: true, ..NONE };
    const DISK: Outlets = Outlets { has_other: true, ..NONE };

    fn work(work_bytes: u64) -> Tally {
        Tally { work_bytes, ..Tally::default() }
    }

    fn scratch(scratch_bytes: u64) -> Tally {
        Tally { scratch_bytes, ..Tally::default() }
    }

    #[test]
    fn any_work_is_kept_if_no_result_has_left() {
        assert_eq!([NONE, OUT, DISK].map(|outlets| work(1).judge(outlets)), [Keep, Fail, Keep]);
        assert_eq!(Tally { sent_files: 1, log_bytes: 1 << 30, ..work(1) }.judge(OUT), Keep);
        assert_eq!(Tally { stdout_bytes: 1 << 30, ..work(1) }.judge(DISK), Keep);
        assert_eq!(Tally { stdout_bytes: 9, seconds: 3600, ..work(1) }.judge(NONE), Keep);
    }

    #[test]
    fn much_work_is_kept_whatever_has_left() {
        let all = Tally { result_bytes: u64::MAX, disk_bytes: 1, stdout_bytes: u64::MAX, ..work(MUCH_BYTES) };
        assert_eq!([NONE, OUT, DISK].map(|outlets| all.judge(outlets)), [Keep; 3]);
        assert_eq!(Tally { sent_files: 1, result_bytes: 3, ..work(60_000) }.judge(OUT), Keep);
    }

    #[test]
    fn notes_and_scratch_files_beside_a_result_are_freed() {
        assert_eq!(Tally { result_bytes: 3, scratch_bytes: 8_000_000, ..work(4000) }.judge(OUT), Free);
        assert_eq!(Tally { result_bytes: 1 << 20, ..work(900_000) }.judge(OUT), Free);
        assert_eq!(Tally { stdout_bytes: 3, scratch_bytes: 900_000, ..work(4000) }.judge(NONE), Free);
        assert_eq!(Tally { stdout_bytes: 2 << 30, ..scratch(1 << 30) }.judge(NONE), Free);
        assert_eq!(Tally { result_bytes: 1 << 30, seconds: 3600, ..scratch(1 << 39) }.judge(OUT), Free);
    }

    #[test]
    fn scratch_files_are_work_if_the_job_has_little_else_to_show() {
        assert_eq!([NONE, OUT, DISK].map(|outlets| scratch(MUCH_BYTES).judge(outlets)), [Keep, Fail, Keep]);
        assert_eq!(Tally { sent_files: 1, log_bytes: 9, ..scratch(MUCH_BYTES) }.judge(OUT), Keep);
        assert_eq!(Tally { result_bytes: 9, ..scratch(SHORT_JOBS_SCRATCH_BYTES) }.judge(OUT), Keep);
        assert_eq!(Tally { result_bytes: 9, seconds: 3600, ..scratch(MUCH_BYTES) }.judge(OUT), Keep);
    }

    #[test]
    fn empty_result_beside_a_few_notes_is_no_failure() {
        assert_eq!(Tally { sent_files: 1, ..work(4000) }.judge(OUT), Keep);
        assert_eq!(Tally { sent_files: 1, ..work(LITTLE_BYTES) }.judge(OUT), Fail);
    }
}
