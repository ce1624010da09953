//! Finding where a stream that went to a file goes on, by the [rule](super::rule), or refusing.
//!
//! A refusal gives the offset, and is recorded. After it, the stream goes on from that offset in any other target, and in the
//! same file once the user has cut off what was in doubt.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{Advice, OFlags, fadvise, fcntl_getfl};

use super::journal::{self, Journal, LastWrite, Mark};
use super::kind::Kind;
use super::replay::{Extent, Replay};
use super::rule::{Stage, proven_bytes};
use super::version1;
use crate::folder::copied;
use crate::host::identity::{self, FileId, NO_FILE, identify, modified_ns, path_of, read_from};
use crate::host::messages::unrecorded_bytes;

/// What the last client has left in the state folder.
pub(super) struct Earlier {
    write: LastWrite,
    unsynced: Vec<Extent>,
}

/// Where this client goes on.
pub(super) struct Takeover {
    /// As much of the last write as counts.
    pub write: LastWrite,
    pub replay: Option<Replay>,
}

/// The place from which a file is in doubt.
struct Doubt {
    from: Mark,
    /// Whether all is well if the file is cut there.
    can_cut: bool,
}

impl Takeover {
    /// A newer client than the record knows may have written to the last file, or to this `target`.
    pub fn in_doubt(proven: Option<Self>, target: &File, offset: u64) -> io::Result<Self> {
        let (id, size) = (identify(target)?, target.metadata()?.len());
        if let Some(Self { write, replay }) = proven.filter(|it| it.write.mark.file == id || size == 0) {
            return Ok(Self { write, replay: replay.map(|it| Replay { is_in_doubt: true, ..it }) });
        }
        let replay = Replay {
            file: Some(identity::reopen(target)?),
            size,
            recorded_size: (size > 0).then_some(0),
            was_closed: false,
            is_in_doubt: true,
            is_lossy: false,
            expected: Vec::new(),
            least_bytes: 0,
        };
        let write = LastWrite { mark: Mark::new(id, offset, 0), path: path_of(target), bytes: Vec::new() };
        Ok(Self { write, replay: Some(replay) })
    }
}

impl Earlier {
    pub fn load(record: &Path) -> io::Result<Option<Self>> {
        Ok(match version1::load(record)? {
            Some((write, unsynced)) => Some(Self { write, unsynced }),
            None => journal::load(record)?.map(|write| Self { write, unsynced: Vec::new() }),
        })
    }

    /// `all` has this stream and the other one, which may share its file.
    pub fn take_over(
        &self,
        all: &[Option<Self>],
        target: &File,
        record: &Path,
        kind: Kind,
    ) -> io::Result<Takeover> {
        let (LastWrite { mark, path, bytes }, id) = (&self.write, identify(target)?);
        let is_same = id == mark.file || kind == Kind::OwnLog;
        let file = if is_same { Some(identity::reopen(target)?) } else { identity::find(mark.file, path) };
        let size = file.as_ref().map_or(Ok(0), |file| file.metadata().map(|it| it.len()))?;
        let sharers =
            all.iter().flatten().filter(|it| !std::ptr::eq(*it, self) && it.write.mark.file == mark.file);
        let shared_size = sharers.map(Self::end_position).max().unwrap_or(0);
        // A shell's `>` empties the file on purpose, and a file that never had any of the stream is not missed.
        let is_given_up = (size == 0 || is_same && size == unrecorded_bytes(target)?)
            && (mark.stage == Stage::Synced || mark.is_message)
            && (is_same && !fcntl_getfl(target)?.contains(OFlags::APPEND)
                || mark.after(bytes.len()).offset == 0);
        let proof = match kind {
            _ if is_given_up => Ok(bytes.len()),
            Kind::Job
                if mark.stage == Stage::Closed && size < mark.position && copied::is_in_doubt(record)? =>
            {
                Err(Doubt { from: mark.after(0), can_cut: false })
            }
            Kind::OwnLog if !self.unsynced.is_empty() => {
                Err(Doubt { from: mark.after(0), can_cut: size >= mark.position })
            }
            _ => self.prove(file.as_ref(), shared_size),
        };
        let afresh = |mark| Takeover {
            write: LastWrite { mark, path: path.clone(), bytes: Vec::new() },
            replay: None,
        };
        let is_elsewhere = |refused| kind == Kind::OwnLog || id == NO_FILE || !is_same && id != refused;
        match proof {
            Ok(count) => {
                let fit =
                    |it: &Extent| Extent { length: it.length.min(size.saturating_sub(it.position)), ..*it };
                let replay = Replay {
                    file,
                    size,
                    recorded_size: Some(shared_size.max(mark.after(count).position)),
                    was_closed: mark.stage == Stage::Closed,
                    is_in_doubt: false,
                    is_lossy: kind == Kind::Console,
                    expected: self.unsynced.iter().map(fit).filter(|it| it.length > 0).collect(),
                    least_bytes: 0,
                };
                let mut write = afresh(mark.after(count)).write;
                if mark.stage != Stage::Closed {
                    (write.mark, write.bytes) =
                        (Mark { stage: Stage::Synced, refused: None, ..*mark }, bytes[..count].into());
                }
                Ok(Takeover { write, replay: Some(replay) })
            }
            Err(Doubt { from, can_cut: true }) if kind == Kind::OwnLog => target
                .set_len(from.position)
                .and_then(|()| identity::sync_data(target))
                .map(|()| afresh(from)),
            Err(Doubt { from, .. }) if mark.refused.is_some_and(is_elsewhere) => Ok(afresh(from)),
            Err(doubt) => {
                self.note_refusal(record, id, &doubt).and(Err(refusal(path, doubt.from, doubt.can_cut)))
            }
        }
    }

    fn end_position(&self) -> u64 {
        let end = self.write.mark.position + self.write.bytes.len() as u64;
        self.unsynced.last().map_or(end, |last| last.position + last.length)
    }

    /// How much of the last write is in the file, and on its disk. The other stream accounts for the file up to `shared_size`.
    fn prove(&self, file: Option<&File>, shared_size: u64) -> Result<usize, Doubt> {
        let LastWrite { mark, bytes, .. } = &self.write;
        let mut stage = mark.stage;
        if let Some(file) = file.filter(|_| stage != Stage::Closed) {
            match (identity::sync_data(file), stage) {
                // Another program may have taken the error of a failed write-back, so only the disk can tell.
                (Ok(()), Stage::Begun) => drop(fadvise(file, 0, None, Advice::DontNeed)),
                (Err(_), Stage::Begun) => stage = Stage::Failed,
                _ => {}
            }
        }
        let read = |position, length| read_from(file?, position, length).ok()?;
        // An empty file that has been changed may have had the write, and been rotated by copying.
        let is_emptied = |it: std::fs::Metadata| it.len() == 0 && modified_ns(&it) != mark.modified_ns;
        let was_emptied =
            stage == Stage::Begun && file.is_some_and(|file| file.metadata().is_ok_and(is_emptied));
        let tail = read(mark.position, bytes.len().max(1) as u64);
        match proven_bytes(stage, mark.position, bytes, tail.as_deref()).filter(|_| !was_emptied) {
            None if stage == Stage::Synced => Err(Doubt { from: mark.after(bytes.len()), can_cut: false }),
            None => Err(Doubt { from: mark.after(0), can_cut: tail.is_some() && stage != Stage::Outdated }),
            Some(count) => {
                // A loss of power leaves zeros in place of a message for which the state folder could take no record.
                let from =
                    Mark { position: shared_size.max(mark.after(count).position), ..mark.after(count) };
                let has_zeros = stage != Stage::Closed
                    && self.unsynced.is_empty()
                    && read(from.position, 1) == Some(vec![0]);
                if has_zeros { Err(Doubt { from, can_cut: true }) } else { Ok(count) }
            }
        }
    }

    /// A write that is in doubt stays so, although a later sync succeeds or later lines happen to fit.
    fn note_refusal(&self, record: &Path, target: FileId, doubt: &Doubt) -> io::Result<()> {
        let mut write = self.write.clone();
        write.mark.refused = Some(target);
        if write.mark.stage == Stage::Begun && (doubt.can_cut || !self.unsynced.is_empty()) {
            (write.mark, write.bytes) =
                (Mark { stage: Stage::Failed, refused: Some(target), ..doubt.from }, Vec::new());
        }
        Journal::open(record, &write).and_then(|_| version1::remove(record))
    }
}

pub(super) fn refusal(path: &Path, Mark { offset, position, .. }: Mark, can_cut: bool) -> io::Error {
    let rest = format!("attach with another file, which gets all but the first {offset} bytes of the output");
    let advice = match can_cut {
        true => format!(
            "from byte {position} on it is in doubt, so cut the file to that size and attach again, or {rest}"
        ),
        false => rest,
    };
    io::Error::other(format!("{} does not prove where the output stopped: {advice}", path.display()))
}
