//! A node's own folder as its storage: one sparse file for each disk.
//!
//! A new copy is made beside the old ones, which go only once it is sealed, because until then one of them may
//! be the last good copy anywhere.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::FallocateFlags;
use rustix::io::Errno;
use spanvm_units::{NodeId, ViewId};

use crate::sparse::{self, CHUNK_BYTES};
use crate::{Catalog, Error, Extents, RunId, Seal, Storage, ViewRecord, layout};

/// One life of a node's folder.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    me: NodeId,
    copy: Option<OpenCopy>,
}

#[derive(Debug)]
struct OpenCopy {
    seal: Seal,
    path: PathBuf,
    images: Vec<Image>,
}

#[derive(Debug)]
struct Image {
    path: PathBuf,
    file: File,
    unsynced: bool,
}

impl Folder {
    /// A folder with no copy open. It need not exist yet.
    pub fn new(path: &Path, me: NodeId) -> Self {
        layout::survive_file_size_limit();
        Self { path: path.to_owned(), me, copy: None }
    }

    /// Opens the copy that this life of the node imported before boot, and says whether there is one.
    pub fn open_import(&mut self) -> Result<bool, Error> {
        let is_mine = |seal: &Seal| seal.node == self.me && seal.born == ViewId::default();
        let mut imports = layout::sealed_copies(&self.path)?.into_iter().filter(|(_, seal)| is_mine(seal));
        let Some((path, seal)) = imports.next() else { return Ok(false) };
        if let Some((_, other)) = imports.next() {
            return Err(Error::SeveralRuns(format!("{}, {}", seal.catalog.run, other.catalog.run)));
        }
        self.copy = Some(OpenCopy::open(path.clone(), seal, false).map_err(Error::on("open", &path))?);
        Ok(true)
    }

    /// The content of a disk of the open copy.
    pub(crate) fn extents(&self, serial: &str) -> Result<Extents, Error> {
        let image = self.copy.as_ref().and_then(|copy| copy.images.get(copy.seal.catalog.position(serial)?));
        Extents::open(&image.ok_or_else(|| Error::NoCopy(serial.to_owned()))?.path)
    }

    fn copy(&mut self) -> &mut OpenCopy {
        self.copy.as_mut().expect("a copy is open")
    }

    fn with_image<T>(&mut self, disk: usize, act: impl FnOnce(&mut Image) -> io::Result<T>) -> io::Result<T> {
        let image = &mut self.copy().images[disk];
        act(image).map_err(at(&image.path))
    }

    fn remove_copies_before(&self, run: RunId, view: ViewId) -> Result<(), Error> {
        let older = layout::copies_before(&self.path, run, view)?;
        older.iter().try_for_each(|copy| layout::remove_copy(copy).map_err(Error::on("remove", copy)))
    }

    /// Frees the room of the fills that earlier lives of the node left unfinished.
    fn remove_unsealed_before(&self, run: RunId, view: ViewId) -> io::Result<()> {
        for copy in layout::copies_before(&self.path, run, view).map_err(io::Error::other)? {
            if !layout::seal_path(&copy).try_exists()? {
                layout::remove_copy(&copy)?;
            }
        }
        Ok(())
    }

    fn create_copy(&self, path: &Path, seal: Seal, used_bytes: u64) -> io::Result<OpenCopy> {
        self.remove_unsealed_before(seal.catalog.run, seal.born)?;
        layout::remove_copy(path)?;
        layout::create_directory(path)?;
        // Better not to start than to fill a file system that a good copy may share.
        let room = rustix::fs::statvfs(path)?;
        let free_bytes = room.f_bavail.saturating_mul(room.f_frsize);
        if room.f_blocks != 0 && free_bytes < used_bytes {
            let shortage = format!("no space for {} MiB", used_bytes.div_ceil(1 << 20));
            return Err(io::Error::new(io::ErrorKind::StorageFull, shortage));
        }
        OpenCopy::open(path.to_owned(), seal, true)
    }
}

impl OpenCopy {
    fn open(path: PathBuf, seal: Seal, create: bool) -> io::Result<Self> {
        let mut images = Vec::new();
        for (disk, spec) in seal.catalog.disks.iter().enumerate() {
            let path = layout::image_path(&path, disk);
            let file = File::options().read(true).write(true).create_new(create).mode(0o600).open(&path)?;
            if create {
                file.set_len(spec.bytes)?;
            }
            images.push(Image { path, file, unsynced: create });
        }
        Ok(Self { seal, path, images })
    }
}

impl Storage for Folder {
    fn record_view(&mut self, run: RunId, record: &ViewRecord) -> io::Result<()> {
        let path = layout::record_path(&self.path, run, self.me);
        layout::create_directory(layout::parent(&path))
            .and_then(|()| layout::store(&path, record))
            .map_err(at(&path))
    }

    fn catalog(&self) -> Option<&Catalog> {
        self.copy.as_ref().map(|copy| &copy.seal.catalog)
    }

    fn begin_copy(&mut self, seal: Seal, used_bytes: u64) -> io::Result<()> {
        self.copy = None;
        let path = layout::copy_path(&self.path, &seal);
        self.copy = Some(self.create_copy(&path, seal, used_bytes).map_err(at(&path))?);
        Ok(())
    }

    fn seal_copy(&mut self) -> io::Result<()> {
        let copy = self.copy();
        let (path, run, born) = (layout::seal_path(&copy.path), copy.seal.catalog.run, copy.seal.born);
        // The images' names must be durable before the seal's can be.
        layout::sync_parent(&path).and_then(|()| layout::store(&path, &copy.seal)).map_err(at(&path))?;
        if let Err(error) = self.remove_copies_before(run, born) {
            tracing::warn!("an old copy of the disks stays: {error}");
        }
        Ok(())
    }

    fn abandon_copy(&mut self) {
        let Some(copy) = self.copy.take() else { return };
        if let Err(error) = layout::remove_copy(&copy.path) {
            tracing::warn!("cannot remove {}: {error}", copy.path.display());
        }
    }

    fn read(&mut self, disk: usize, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.with_image(disk, |image| image.file.read_exact_at(buffer, offset))
    }

    fn write(&mut self, disk: usize, offset: u64, data: &[u8]) -> io::Result<()> {
        self.with_image(disk, |image| {
            image.unsynced = true;
            image.file.write_all_at(data, offset)
        })
    }

    fn zero(&mut self, disk: usize, offset: u64, bytes: u64) -> io::Result<()> {
        self.with_image(disk, |image| {
            image.unsynced = true;
            punch_hole(&image.file, offset, bytes)
        })
    }

    fn sync(&mut self) -> io::Result<()> {
        for image in self.copy().images.iter_mut().filter(|image| image.unsynced) {
            image.file.sync_data().map_err(at(&image.path))?;
            image.unsynced = false;
        }
        Ok(())
    }

    fn next_data(&mut self, disk: usize, from: u64) -> io::Result<Option<u64>> {
        self.with_image(disk, |image| sparse::next_data(&image.file, from))
    }

    fn used_bytes(&mut self) -> io::Result<u64> {
        self.copy().images.iter().map(|image| Ok(image.file.metadata()?.blocks() * 512)).sum()
    }
}

fn punch_hole(file: &File, offset: u64, bytes: u64) -> io::Result<()> {
    if bytes == 0 {
        return Ok(());
    }
    match rustix::fs::fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, bytes) {
        Err(Errno::NOTSUP | Errno::NOSYS) => {
            let (zeros, end) = (vec![0; CHUNK_BYTES as usize], offset + bytes);
            let mut starts = (offset..end).step_by(zeros.len());
            starts.try_for_each(|start| {
                file.write_all_at(&zeros[..CHUNK_BYTES.min(end - start) as usize], start)
            })
        }
        other => Ok(other?),
    }
}

/// For `map_err`: puts the path into an error, which is what the operator needs to know.
fn at(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
