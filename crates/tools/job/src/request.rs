//! What the guest is asked to do, as bytes that can be made again from any offset.
//!
//! The inputs may be far larger than memory, so a [`Script`] holds only their records and where their contents
//! go. The same offset always yields the same byte: a file that changes on the way is an error.

use std::ffi::OsString;
use std::iter::repeat;
use std::net::SocketAddrV4;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::file_time::FileTime;
use crate::file_version::FileVersion;
use crate::inputs::{Entry, Inputs};
use crate::place::{JOB_PATH, covers_the_system};
use crate::record::{KILLS_LEFTOVERS, Kind, MERGES_OUTPUT, Record, WANTS_RESULTS};
use crate::{Destination, JobError, Place, RESULTS_PATH, Remark, Staged, Unreadable, Workdir, resolve};

/// Linux's `MAX_ARG_STRLEN`, which counts the final zero.
const MAX_ARGUMENT_BYTES: usize = 128 << 10;

/// A job as the user gives it.
#[derive(Clone, Debug, Default)]
pub struct Request {
    /// The program and its arguments. A [`Setup`](crate::Setup) has none.
    pub command: Vec<OsString>,
    /// Additions to its environment, each as `NAME=VALUE`.
    pub environment: Vec<OsString>,
    /// How long it has to end after a signal, before it is killed. What it leaves running has as long.
    pub grace_s: u32,
    /// Whether what it leaves running does not matter, and is killed at once.
    pub kills_leftovers: bool,
    /// Whether its stdout and stderr are one stream.
    pub merges_output: bool,
    /// The least that the guest's clock may show when it starts, as the time since 1970.
    pub clock: Duration,
    /// Why its stdin cannot be read, if that is known beforehand.
    pub unreadable: Option<Unreadable>,
    /// Files and trees to copy to the guest, each as [`Place::parse`] reads it.
    pub inputs: Vec<PathBuf>,
    /// The file or tree that the command runs in. It is copied too.
    pub container: Option<PathBuf>,
    /// Whether the root disk has that already, so that it is not.
    pub is_container_opened: bool,
    /// Files and trees to mount there, written in the same way.
    pub shares: Vec<PathBuf>,
    /// The folder that the command starts in, and whose changes come back.
    pub workdir: Option<Arc<Workdir>>,
    /// Where the guest mounts its data disk, if it does.
    pub disk_path: Option<PathBuf>,
    /// For each server that the guest may call, any name that it has there, and its address there.
    pub servers: Vec<(String, SocketAddrV4)>,
    /// The size of the root disk, if that is more than the image's file system has.
    pub root_disk_bytes: Option<u64>,
    /// The folder that takes what is left in `/job/out`.
    pub out: Option<PathBuf>,
    /// Paths that no result may take or lead elsewhere, should they lie inside `out`.
    pub reserved: Vec<PathBuf>,
    /// Files and folders that are not copied, should they lie among the inputs.
    pub secrets: Vec<PathBuf>,
}

impl Request {
    /// What is copied, and where to.
    pub fn input_places(&self) -> Result<Vec<Place>, JobError> {
        let container = self.container_place()?.filter(|_| !self.is_container_opened);
        Ok(Place::parse_all("--in", &self.inputs)?.into_iter().chain(container).collect())
    }

    fn container_place(&self) -> Result<Option<Place>, JobError> {
        self.container.as_deref().map(Place::of_container).transpose()
    }

    /// The command as the runner is to start it.
    fn whole_command(&self) -> Result<Vec<OsString>, JobError> {
        let Some(container) = self.container_place()? else { return Ok(self.command.clone()) };
        Ok([&["/usr/bin/in-container".into(), container.guest_path.into()], &self.command[..]].concat())
    }

    /// What is mounted, and where. Any `--workdir` is last.
    pub fn share_places(&self) -> Result<Vec<Place>, JobError> {
        let for_workdir = self.workdir.iter().flat_map(|workdir| workdir.places());
        Ok(Place::parse_all("--share", &self.shares)?.into_iter().chain(for_workdir).collect())
    }

    /// Whether the guest needs the client's files.
    pub fn has_shares(&self) -> bool {
        !self.shares.is_empty() || self.workdir.is_some()
    }

    /// A `--workdir` may lie in a share that is at its own path. The disk may lie in the `--workdir`, but hides no place.
    fn check_places(&self, inputs: &[Place], shares: &[Place]) -> Result<(), JobError> {
        let (workdir, others) = shares.split_last().filter(|_| self.workdir.is_some()).unzip();
        let others = others.unwrap_or(shares);
        let holds_workdir = |it: &&Place| {
            it.is_at_own_path() && workdir.is_some_and(|own| own.source.starts_with(&it.source))
        };
        Place::check_apart(inputs.iter().chain(others))?;
        Place::check_apart(
            inputs.iter().chain(others.iter().filter(|it| !holds_workdir(it))).chain(workdir),
        )?;
        let Some(path) = &self.disk_path else { return Ok(()) };
        if covers_the_system(path) || path.iter().any(|step| step == "..") {
            return Err(JobError::SystemPlace { flag: "--disk", path: path.clone() });
        }
        let hidden = inputs.iter().chain(shares).find(|place| place.guest_path.starts_with(path));
        hidden.map_or(Ok(()), |place| Err(JobError::InputName(place.source.clone())))
    }

    /// Every input and share, by the path that the user gave.
    pub fn given_paths(&self) -> Result<Vec<&Path>, JobError> {
        let words = repeat("--in").zip(&self.inputs).chain(repeat("--share").zip(&self.shares));
        words
            .map(|(flag, word)| Ok(Place::split(flag, word)?.0))
            .chain(self.container.as_deref().map(Ok))
            .collect()
    }

    /// The room that the inputs take on the guest's disk.
    pub fn staged(&self) -> Result<Staged, JobError> {
        Ok(self.list_inputs()?.staged())
    }

    fn list_inputs(&self) -> Result<Inputs, JobError> {
        let (inputs, mut containers) = (self.input_places()?, Vec::from_iter(self.container_place()?));
        if let [program, folder, ..] = &self.command[..]
            && program == "in-container"
        {
            let root = Path::new(JOB_PATH).join(folder);
            containers.extend(inputs.iter().find(|it| it.guest_path == root).cloned());
        }
        let shares = self.share_places()?;
        self.check_places(&inputs, &shares)?;
        Inputs::list(&inputs, &containers, &shares, &self.secrets)
    }
}

/// The records that say what is to be run, and with what added to its environment.
pub fn encode_command(command: &[OsString], environment: &[OsString]) -> Result<Vec<u8>, JobError> {
    if command.is_empty() { Err(JobError::Command) } else { encode_words(command, environment) }
}

fn encode_words(command: &[OsString], environment: &[OsString]) -> Result<Vec<u8>, JobError> {
    let fits = |word: &OsString| word.len() < MAX_ARGUMENT_BYTES && !word.as_bytes().contains(&0);
    if !command.iter().chain(environment).all(fits) {
        return Err(JobError::Command);
    }
    let words = repeat(Kind::Argument).zip(command).chain(repeat(Kind::Variable).zip(environment));
    Ok(words
        .flat_map(|(kind, word)| Record { data: word.as_bytes(), ..Record::new(kind) }.encode())
        .collect())
}

/// The job stream's input, up to and including the record that starts the command.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Script {
    /// Each piece with the offset at which it ends. None is empty.
    pieces: Vec<(u64, Piece)>,
}

#[derive(Serialize, Deserialize)]
enum Piece {
    Record(Vec<u8>),
    Contents { path: OsString, version: FileVersion },
}

impl Script {
    /// Also returns the inputs that it has found.
    pub(crate) fn new(request: &Request) -> Result<(Self, Inputs), JobError> {
        let mut script = Self::default();
        script.add(Piece::Record(encode_words(&request.whole_command()?, &request.environment)?));
        request.unreadable.iter().for_each(|stdin| script.add_record(stdin.record()));
        script.add_record(Record {
            data: &FileTime::after_epoch(request.clock).encode(),
            ..Record::new(Kind::Clock)
        });
        if let Some(number) = request.root_disk_bytes {
            script.add_record(Record { number, ..Record::new(Kind::Grow) });
        }
        for (name, address) in &request.servers {
            let (mode, number) = (address.port().into(), address.ip().to_bits().into());
            script.add_record(Record { mode, number, name: name.as_bytes(), ..Record::new(Kind::Reach) });
        }
        let (inputs, shares) = (request.list_inputs()?, request.share_places()?);
        inputs.entries.iter().try_for_each(|entry| script.add_entry(entry))?;
        // Making an entry changes the time of its folder, so the times come last.
        for Entry { guest_path, metadata, .. } in &inputs.entries {
            let (name, data) = (guest_path.as_os_str().as_bytes(), &FileTime::of(metadata).encode());
            script.add_record(Record { name, data, ..Record::new(Kind::Close) });
        }
        for (number, share) in (0..).zip(&shares) {
            let name = share.guest_path.as_os_str().as_bytes();
            script.add_record(match &request.workdir {
                Some(workdir) if number + 1 == shares.len() as u64 => workdir.record(number),
                _ => Record { number, name, ..Record::new(Kind::Mount) },
            });
        }
        if let Some(path) = &request.disk_path {
            script.add_record(Record { name: path.as_os_str().as_bytes(), ..Record::new(Kind::MountDisk) });
        }
        let out =
            request.out.as_deref().map(|out| resolve(out).map_err(JobError::output(out))).transpose()?;
        script.add_record(Record {
            data: &out.map(|out| Place::list_showings(&shares, &out)).unwrap_or_default(),
            mode: request.grace_s,
            number: u64::from(request.out.is_some()) * WANTS_RESULTS
                + u64::from(request.kills_leftovers) * KILLS_LEFTOVERS
                + u64::from(request.merges_output) * MERGES_OUTPUT,
            ..Record::new(Kind::Start)
        });
        Ok((script, inputs))
    }

    pub(crate) fn len(&self) -> u64 {
        self.pieces.last().map_or(0, |&(end, _)| end)
    }

    /// Whether each piece begins where the last one ends, which a damaged file's may not.
    pub(crate) fn is_whole(&self) -> bool {
        let follow =
            |start: u64, (end, piece): &(u64, Piece)| start.checked_add(piece.len()).filter(|sum| sum == end);
        self.pieces.iter().try_fold(0, follow).is_some()
    }

    /// Fills as much of `buffer` as there is from `offset` on, and says how much that was.
    pub(crate) fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<usize, JobError> {
        let mut filled = 0;
        for (end, piece) in &self.pieces[self.pieces.partition_point(|&(end, _)| end <= offset)..] {
            let left = end - (offset + filled as u64);
            let count = left.min((buffer.len() - filled) as u64) as usize;
            piece.read(piece.len() - left, &mut buffer[filled..filled + count])?;
            filled += count;
            if filled == buffer.len() {
                break;
            }
        }
        Ok(filled)
    }

    fn add_entry(&mut self, Entry { source, guest_path, metadata, target }: &Entry) -> Result<(), JobError> {
        let (mode, name) = (metadata.mode() & 0o7777, guest_path.as_os_str().as_bytes());
        let record = |kind| Record { mode, name, ..Record::new(kind) };
        if let Some(target) = target {
            self.add_record(Record { data: target.as_os_str().as_bytes(), ..record(Kind::Link) });
        } else if metadata.is_dir() {
            self.add_record(record(Kind::Folder));
        } else {
            let version = FileVersion::of(source, metadata)?;
            let file = Record { number: metadata.len(), ..record(Kind::File) };
            // The guest copies the contents twice as fast if they begin on a word.
            let padding = (self.len() + file.encoded_bytes() as u64).wrapping_neg() % 8;
            self.add_record(Record { data: &[0; 8][..padding as usize], ..file });
            self.add(Piece::Contents { path: source.into(), version });
        }
        Ok(())
    }

    fn add_record(&mut self, record: Record) {
        self.add(Piece::Record(record.encode()));
    }

    fn add(&mut self, piece: Piece) {
        if piece.len() > 0 {
            self.pieces.push((self.len() + piece.len(), piece));
        }
    }
}

impl Piece {
    fn len(&self) -> u64 {
        match self {
            Self::Record(bytes) => bytes.len() as u64,
            Self::Contents { version, .. } => version.bytes(),
        }
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), JobError> {
        match self {
            Self::Record(bytes) => buffer.copy_from_slice(&bytes[offset as usize..][..buffer.len()]),
            Self::Contents { path, version } => version.read(Path::new(path), offset, buffer)?,
        }
        Ok(())
    }
}

/// A request as it is kept in the job's folder. Its paths hold wherever the next client is started.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedRequest {
    pub(crate) script: Script,
    pub(crate) out: Option<Destination>,
}

impl SavedRequest {
    pub(crate) fn new(request: &Request) -> Result<(Self, Vec<Remark>), JobError> {
        if request.command.is_empty() {
            return Err(JobError::Command);
        }
        let (script, inputs) = Script::new(request)?;
        let reserved = [&request.reserved[..], &inputs.followed].concat();
        let out = request.out.as_deref().map(|out| Destination::new(RESULTS_PATH.as_ref(), out, &reserved));
        Ok((Self { script, out: out.transpose()? }, inputs.remarks))
    }
}
