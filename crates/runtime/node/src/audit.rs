//! A node's own record of the pages and lines that it was granted and gave up, for checks from outside.
//!
//! Each entry is written before the node acts on it, so the record is complete however the node ends. While the disk is
//! full the node runs on, and the entries wait in memory, so that the record never has a gap.
//! `crates/checks/verify/README.md` gives the format.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use spanvm_engine::{Handover, LineHandover};
use spanvm_memory::Frame;
use spanvm_units::{Access, Epoch, LINE_BYTES, NodeId, PAGE_BYTES, PageNumber, ViewId, WORD_BYTES};

const SWITCH: &str = "SPANVM_AUDIT";
const MOST_UNWRITTEN_BYTES: usize = 256 << 20;

pub(crate) struct Audit {
    file: File,
    /// What the disk has not taken yet. Once that is too much, the record has ended.
    unwritten: Mutex<Option<Vec<u8>>>,
}

impl Audit {
    pub fn if_asked_for(folder: &Path, me: NodeId) -> io::Result<Option<Self>> {
        let open = || {
            File::options().append(true).create(true).mode(0o600).open(folder.join(format!("audit-{me}.log")))
        };
        std::env::var_os(SWITCH)
            .map(|_| open().map(|file| Self { file, unwritten: Some(Vec::new()).into() }))
            .transpose()
    }

    pub fn record(&self, Handover { view, epoch, page, access, frame }: Handover) {
        self.write(view, epoch, page, access, &frame.to_bytes());
    }

    pub fn record_line(&self, LineHandover { view, epoch, vcpu, line, word, access, bytes }: LineHandover) {
        let place = format_args!("{}.{}.{vcpu}", line.page(), line.offset() / LINE_BYTES);
        match word {
            None => self.write(view, epoch, place, access, &bytes),
            Some(word) => {
                let bytes = &bytes[word * WORD_BYTES..][..WORD_BYTES];
                self.write(view, epoch, format_args!("{place}.{word}"), access, bytes)
            }
        }
    }

    pub fn record_far_page(
        &self,
        (view, epoch): (ViewId, Epoch),
        page: PageNumber,
        access: Option<Access>,
        frame: Option<Frame>,
    ) {
        self.write(view, epoch, page, access, &frame.map_or([0; PAGE_BYTES], Frame::to_bytes));
    }

    fn write(&self, view: ViewId, epoch: Epoch, place: impl Display, access: Option<Access>, bytes: &[u8]) {
        let now = clock_gettime(ClockId::Monotonic);
        let nanos = now.tv_sec * 1_000_000_000 + now.tv_nsec;
        let right = match access {
            None => "none",
            Some(Access::Read) => "read",
            Some(Access::Write) => "write",
        };
        let entry = format!("{nanos} {view} {epoch} {place} {right} {:08x}\n", crc32fast::hash(bytes));
        let mut unwritten = self.unwritten.lock();
        let Some(bytes) = unwritten.as_mut() else { return };
        bytes.extend(entry.as_bytes());
        while let Ok(written @ 1..) = (&self.file).write(bytes) {
            bytes.drain(..written);
            if bytes.is_empty() {
                return;
            }
        }
        unwritten.take_if(|bytes| bytes.len() > MOST_UNWRITTEN_BYTES);
    }
}
