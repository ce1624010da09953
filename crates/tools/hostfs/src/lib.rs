//! The client's end of `--share`: it answers the FUSE requests of the guest's virtio-fs driver.
//!
//! A file's number follows from its name and its version, and the guest's handles need no table. So a request may be
//! repeated after a rollback, and another client may answer the next one, after a suspension or on another machine. What a
//! server notes in its files only helps the next one: without them it searches more, and refuses more.
//!
//! The guest is hostile. Nothing here can write to a shared file, and every path is resolved beneath its share.

mod file_system;
mod identity;
mod ledger;
mod nodes;
mod shared_files;
mod tree;
mod version;

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use fuse_backend_rs::abi::fuse_abi::Opcode;
use fuse_backend_rs::api::server::Server;
use fuse_backend_rs::transport::{FuseBuf, FuseDevWriter, Reader};
use rustix::fs::{MemfdFlags, memfd_create};
use spanvm_job::Place;

use crate::file_system::Request;
use crate::ledger::Ledger;
use crate::nodes::Nodes;
use crate::shared_files::SharedFiles;
use crate::tree::Tree;

/// Where a request has its own number, and its node.
const UNIQUE_AT: usize = 8;
const NODE_AT: usize = 16;
const REPLY_HEADER_BYTES: usize = 16;
/// A thread that has the ledger may be waiting for a file server.
const SEAL_PATIENCE: Duration = Duration::from_secs(1);

/// Whoever is told of trouble that the user should know about. Paths are the host's.
pub trait Witness: Send + Sync + 'static {
    /// The guest has read a link that leads to nothing that is shared.
    fn handle_link_leading_out(&self, link: &Path, target: &Path);
    /// A request has failed for a reason that is no true answer about the file. The reply, which follows this call, is an error.
    fn handle_failed_read(&self, path: &Path, error: &io::Error);
    /// Whether the user has said that the job is to go on with whatever is there.
    fn passes_errors(&self) -> bool;
}

/// The server of all of a guest's shares. Its top folder has an entry for each, named by its position.
pub struct HostFiles(SharedFiles);

impl HostFiles {
    /// The `hidden` paths are not shown even if they are in a share. The file `names` spares the next server a search,
    /// and the ledger lies beside it. A link may lead to one of the `inputs`.
    pub fn new(
        shares: Vec<Place>,
        inputs: Vec<Place>,
        hidden: &[PathBuf],
        names: &Path,
        witness: impl Witness,
    ) -> io::Result<Self> {
        let (nodes, ledger) = (Nodes::open(names)?, Ledger::open(&names.with_extension("ledger"))?);
        Ok(Self(SharedFiles::new(Tree::new(shares, inputs, hidden)?, nodes, ledger, Box::new(witness))))
    }

    /// Format versions 1 and 2 record only the host's paths of the inputs. A link to one keeps its own target, as it did then.
    pub fn with_input_sources(mut self, sources: Vec<PathBuf>) -> Self {
        self.0.tree.unplaced = sources;
        self
    }

    /// Lets a server on another machine, or after a reboot, rely on all that this one knows. Later requests may fail.
    pub fn seal(&self) -> io::Result<()> {
        self.0.ledger.try_lock_for(SEAL_PATIENCE).ok_or(io::ErrorKind::TimedOut)?.seal()
    }

    /// To be called before each answer, with the board's id for the request. All ids from `seen_from` up to it have come to
    /// this server. If the ledger has not heard of one before those, it is from a backup, and is not relied on.
    pub fn count_request(&self, id: u64, seen_from: u64) {
        self.0.ledger.lock().count_request(id, seen_from);
    }

    /// To be called before any later request is answered, if an id is not the `expected` one, or is this server's first.
    /// The guest may have been rolled back, or a new session may be repeating those that have no answer yet.
    pub fn handle_break(&self, expected: Option<u64>, id: u64) {
        let noted = self.0.ledger.lock().jump(expected.unwrap_or(u64::MAX), id);
        noted.unwrap_or_else(|reason| _ = self.0.fault(Path::new(""), reason));
    }

    /// The reply to a request, in at most `room` bytes. It blocks for as long as the host's file system does.
    pub fn answer(&self, id: u64, request: &[u8], room: usize) -> Vec<u8> {
        use Opcode::*;
        let opcode = request.get(4..8).map(|bytes| u32::from_le_bytes(bytes.try_into().expect("four bytes")));
        let is_among = |opcodes: &[Opcode]| opcodes.iter().any(|&known| opcode == Some(known as u32));
        let reads = [Init, Lookup, Getattr, Readlink, Open, Read, Release, Opendir, Readdirplus, Statfs];
        let closes = [Releasedir, Destroy];
        let writes = [Setattr, Symlink, Mknod, Mkdir, Unlink, Rmdir, Rename, Rename2, Link, Write, Create];
        // A handle is the number of the request that made it. If that comes again, a rollback has undone the handle.
        let undone = self.0.ledger.lock().close(word(request, UNIQUE_AT));
        let reply = undone.and_then(|()| match is_among(&reads) {
            true => self.serve(id, request, room),
            false if is_among(&closes) => Ok(bare_reply(request, 0)),
            false => Ok(bare_reply(request, if is_among(&writes) { libc::EROFS } else { libc::ENOSYS })),
        });
        let mut reply = reply.unwrap_or_else(|reason| {
            let path = self.0.path(word(request, NODE_AT)).unwrap_or_default();
            self.0.fault(&path, reason);
            bare_reply(request, libc::EIO)
        });
        reply.truncate(room);
        reply
    }

    /// The library writes a reply to a file descriptor, so it is given a file in memory.
    fn serve(&self, id: u64, request: &[u8], room: usize) -> io::Result<Vec<u8>> {
        let unique = word(request, UNIQUE_AT);
        let mut outlet = File::from(memfd_create("reply", MemfdFlags::CLOEXEC)?);
        let (mut copy, mut reply) = (request.to_vec(), vec![0; room]);
        let reader = Reader::<()>::from_fuse_buffer(FuseBuf::new(&mut copy)).map_err(malformed)?;
        let writer = FuseDevWriter::new(outlet.as_raw_fd(), &mut reply).map_err(malformed)?;
        let server = Server::new(Request { files: &self.0, id, unique });
        server.handle_message(reader, writer.into(), None, None).map_err(malformed)?;
        reply.clear();
        outlet.rewind().and_then(|()| outlet.read_to_end(&mut reply))?;
        Ok(reply)
    }
}

fn malformed(reason: impl ToString) -> io::Error {
    io::Error::other(reason.to_string())
}

/// Zero if the request is too short.
fn word(request: &[u8], at: usize) -> u64 {
    request.get(at..).and_then(<[u8]>::first_chunk).map_or(0, |&bytes| u64::from_le_bytes(bytes))
}

/// A header with nothing after it: its length, the error, and the request's own number.
fn bare_reply(request: &[u8], errno: i32) -> Vec<u8> {
    let unique = &word(request, UNIQUE_AT).to_le_bytes();
    [&(REPLY_HEADER_BYTES as u32).to_le_bytes()[..], &(-errno).to_le_bytes(), unique].concat()
}

fn error(errno: i32) -> io::Error {
    io::Error::from_raw_os_error(errno)
}
