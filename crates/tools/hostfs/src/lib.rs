//! The client's end of `--share`: it answers the FUSE requests of the guest's virtio-fs driver.
//!
//! An answer depends only on the request and on the host's files. There are no open handles and no reference counts, and
//! a file's number follows from its name. So a request may be repeated after a rollback, and another client may answer
//! the next one, after a suspension or on another machine.
//!
//! The guest is hostile. Nothing here can write to a shared file, and every path is resolved beneath its share.

mod file_system;
mod nodes;
mod tree;

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use fuse_backend_rs::abi::fuse_abi::Opcode;
use fuse_backend_rs::api::server::Server;
use fuse_backend_rs::transport::{FuseBuf, FuseDevWriter, Reader};
use rustix::fs::{MemfdFlags, memfd_create};
use spanvm_job::Place;

use crate::file_system::SharedFiles;
use crate::nodes::Nodes;
use crate::tree::Tree;

const REPLY_HEADER_BYTES: usize = 16;

/// Whoever is told of trouble that the user should know about. Paths are the host's.
pub trait Witness: Send + Sync + 'static {
    /// The guest has read a link that leads to nothing that is shared.
    fn handle_link_leading_out(&self, link: &Path, target: &Path);
    /// A file that the guest has open cannot be read. The reply, which follows this call, is an error.
    fn handle_failed_read(&self, path: &Path, error: &io::Error);
}

/// The server of all of a guest's shares. Its top folder has an entry for each, named by its position.
pub struct HostFiles(Server<SharedFiles>);

impl HostFiles {
    /// The `hidden` paths are not shown even if they are in a share. The file `names` spares the next server a search.
    pub fn new(
        shares: Vec<Place>,
        hidden: &[PathBuf],
        names: &Path,
        witness: impl Witness,
    ) -> io::Result<Self> {
        let files = SharedFiles::new(Tree::new(shares, hidden), Nodes::open(names)?, Box::new(witness));
        Ok(Self(Server::new(files)))
    }

    /// The reply to a request, in at most `room` bytes. It blocks for as long as the host's file system does.
    pub fn answer(&self, request: &[u8], room: usize) -> Vec<u8> {
        use Opcode::*;
        let opcode = request.get(4..8).map(|bytes| u32::from_le_bytes(bytes.try_into().expect("four bytes")));
        let is_among = |opcodes: &[Opcode]| opcodes.iter().any(|&known| opcode == Some(known as u32));
        let reads = [Init, Lookup, Getattr, Readlink, Open, Read, Opendir, Readdirplus, Statfs];
        let closes = [Release, Releasedir, Destroy];
        let writes = [Setattr, Symlink, Mknod, Mkdir, Unlink, Rmdir, Rename, Rename2, Link, Write, Create];
        let mut reply = if is_among(&reads) {
            self.serve(request, room).unwrap_or_else(|| bare_reply(request, libc::EIO))
        } else if is_among(&closes) {
            bare_reply(request, 0)
        } else {
            bare_reply(request, if is_among(&writes) { libc::EROFS } else { libc::ENOSYS })
        };
        reply.truncate(room);
        reply
    }

    /// The library writes a reply to a file descriptor, so it is given a file in memory.
    fn serve(&self, request: &[u8], room: usize) -> Option<Vec<u8>> {
        let mut outlet = File::from(memfd_create("reply", MemfdFlags::CLOEXEC).ok()?);
        let (mut request, mut reply) = (request.to_vec(), vec![0; room]);
        let reader = Reader::<()>::from_fuse_buffer(FuseBuf::new(&mut request)).ok()?;
        let writer = FuseDevWriter::new(outlet.as_raw_fd(), &mut reply).ok()?;
        self.0.handle_message(reader, writer.into(), None, None).ok()?;
        reply.clear();
        outlet.rewind().and_then(|()| outlet.read_to_end(&mut reply)).ok()?;
        Some(reply)
    }
}

/// A header with nothing after it: its length, the error, and the request's own number.
fn bare_reply(request: &[u8], errno: i32) -> Vec<u8> {
    let unique = request.get(8..16).unwrap_or(&[0; 8]);
    [&(REPLY_HEADER_BYTES as u32).to_le_bytes()[..], &(-errno).to_le_bytes(), unique].concat()
}

fn error(errno: i32) -> io::Error {
    io::Error::from_raw_os_error(errno)
}
