//! A node's own folder as its storage: an image for each disk.
//!
//! A new copy takes the place of the old ones, so its room is needed once. Its view is on record by then, and shows
//! them to be stale.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{AtFlags, Mode, OFlags, openat, statat};
use spanvm_protection::redo::Point;
use spanvm_units::{NodeId, ViewId};

use crate::image::Image;
use crate::layout::{self, at};
use crate::paced_file::{Access, PacedFile};
use crate::pulse::Pulse;
use crate::share::{may_have_share, remove_share_with_copy, spend_share_with_copy};
use crate::{
    Catalog, Edit, Error, Extents, RemovedCopy, RunId, Seal, Stamp, Storage, ViewRecord, Whereabouts,
};

/// One life of a node's folder.
#[derive(Debug)]
pub struct Folder {
    place: Whereabouts,
    me: NodeId,
    pulse: Pulse,
    copy: Option<OpenCopy>,
    /// The last view that was recorded.
    record: Option<ViewRecord>,
    /// A change in a later view than this spends the folder's share, unless that has been seen to.
    share_view: Option<ViewId>,
    lacks_files: Arc<AtomicBool>,
}

#[derive(Debug)]
struct OpenCopy {
    seal: Seal,
    /// Where the node's folder was when the images were opened.
    opened_in: PathBuf,
    images: Vec<Image>,
    /// The node's folder. A copy that is moved along with it has lost nothing.
    folder: File,
}

impl Folder {
    /// A folder with no copy open. It need not exist yet.
    pub fn new(path: &Path, me: NodeId) -> Self {
        layout::survive_file_size_limit();
        Self {
            place: Whereabouts::of(path),
            me,
            pulse: Pulse::new(),
            copy: None,
            record: None,
            share_view: Some(ViewId::default()),
            lacks_files: Arc::default(),
        }
    }

    /// Beats whenever a step of work on the copy is done.
    pub(crate) fn pulse(&self) -> Pulse {
        self.pulse.clone()
    }

    /// Shows [`Storage::lacks_files`] to other threads, even while the files are being put back.
    pub(crate) fn lack_of_files(&self) -> Arc<AtomicBool> {
        self.lacks_files.clone()
    }

    /// The open, sealed copy, if it has lost files that cannot be put back.
    pub(crate) fn removed_copy(&mut self) -> io::Result<Option<RemovedCopy>> {
        if self.restore_copy().is_ok() || !self.lacks_files() {
            return Ok(None);
        }
        let (record, copy) = (self.record.clone().unwrap_or_default(), self.copy());
        let files = copy.images.iter_mut().flat_map(Image::files).map(|file| file.share());
        Ok(Some(RemovedCopy { files: files.collect::<io::Result<_>>()?, seal: copy.seal.clone(), record }))
    }

    /// Opens the copy that this life of the node imported before boot, and says whether there is one.
    pub fn open_import(&mut self) -> Result<bool, Error> {
        let is_mine = |seal: &Seal| seal.node == self.me && seal.born == ViewId::default();
        let mut imports =
            layout::sealed_copies(&self.place.path())?.into_iter().filter(|(_, seal)| is_mine(seal));
        let Some((path, seal)) = imports.next() else { return Ok(false) };
        if let Some((_, other)) = imports.next() {
            return Err(Error::SeveralRuns(format!("{}, {}", seal.catalog.run, other.catalog.run)));
        }
        self.copy = Some(
            OpenCopy::open(&self.place.path(), seal, Access::Write, &self.pulse)
                .map_err(Error::on("open", &path))?,
        );
        Ok(true)
    }

    /// The content of a disk of the open copy, unchecked.
    pub(crate) fn extents(&self, serial: &str) -> Result<Extents, Error> {
        let path = |copy: &OpenCopy| {
            Some(layout::image_path(&self.path_of(copy), copy.seal.catalog.position(serial)?))
        };
        Extents::open(&self.copy.as_ref().and_then(path).ok_or_else(|| Error::NoCopy(serial.to_owned()))?)
    }

    /// Makes the open copy, which has been synced, the one that goes with a share of `view`.
    pub(crate) fn tie_to_share(&mut self, view: ViewId) -> Result<(), Error> {
        self.share_view = Some(view);
        let Some(own) = &self.copy else { return Ok(()) };
        let folder = self.place.path();
        let own_path = layout::copy_path(&folder, &own.seal);
        for other in layout::copies(&folder, own.seal.catalog.run)?.iter().filter(|&path| *path != own_path) {
            layout::remove_copy(other, &self.pulse).map_err(Error::on("remove", other))?;
        }
        Ok(())
    }

    fn copy_to_change(&mut self) -> io::Result<&mut OpenCopy> {
        if self
            .share_view
            .zip(self.record.as_ref())
            .is_some_and(|(share_view, record)| record.id > share_view)
        {
            let run = self.copy().seal.catalog.run;
            spend_share_with_copy(&self.place.path(), run)?;
            self.share_view = None;
        }
        Ok(self.copy())
    }

    fn copy(&mut self) -> &mut OpenCopy {
        self.copy.as_mut().expect("a copy is open")
    }

    fn path_of(&self, copy: &OpenCopy) -> PathBuf {
        layout::copy_path(&self.place.path(), &copy.seal)
    }

    fn close_copy(&mut self) {
        self.copy = None;
        self.lacks_files.store(false, Ordering::SeqCst);
    }

    fn remove_copies(&self, run: RunId) -> io::Result<()> {
        let copies = layout::copies(&self.place.path(), run).map_err(io::Error::other)?;
        copies.iter().try_for_each(|copy| layout::remove_copy(copy, &self.pulse))
    }

    fn create_copy(&self, path: &Path, seal: Seal, used_bytes: u64) -> io::Result<OpenCopy> {
        remove_share_with_copy(&self.place.path(), seal.catalog.run)?;
        self.remove_copies(seal.catalog.run)?;
        layout::create_directory(path)?;
        check_room(path, used_bytes)?;
        OpenCopy::open(&self.place.path(), seal, Access::Create, &self.pulse)
    }
}

/// It is better not to start on a file than to fill a file system that a good copy may share.
fn check_room(path: &Path, used_bytes: u64) -> io::Result<()> {
    let room = rustix::fs::statvfs(path)?;
    let free_bytes = room.f_bavail.saturating_mul(room.f_frsize);
    if room.f_blocks != 0 && free_bytes < used_bytes {
        let shortage = format!("no space for {} MiB", used_bytes.div_ceil(1 << 20));
        return Err(io::Error::new(io::ErrorKind::StorageFull, shortage));
    }
    Ok(())
}

impl OpenCopy {
    fn open(folder: &Path, seal: Seal, access: Access, pulse: &Pulse) -> io::Result<Self> {
        let path = layout::copy_path(folder, &seal);
        let disks = seal.catalog.disks.iter().enumerate();
        let images = disks.map(|(disk, spec)| Image::open(&path, disk, spec.bytes, access, pulse));
        Ok(Self {
            images: images.collect::<io::Result<_>>()?,
            seal,
            opened_in: folder.to_owned(),
            folder: File::open(folder)?,
        })
    }
}

impl Storage for Folder {
    fn record_view(&mut self, run: RunId, record: &ViewRecord) -> io::Result<()> {
        self.record = Some(record.clone());
        // A node that cannot record its view does no work on its copy, so only this shows that its folder is gone.
        if self.copy.as_ref().is_some_and(|copy| copy.folder.metadata().is_ok_and(|it| it.nlink() == 0)) {
            self.lacks_files.store(true, Ordering::SeqCst);
        }
        let path = layout::record_path(&self.place.path(), run, self.me);
        // A failover has little patience, and three slow syncs must not look like one that hangs.
        layout::create_directory(layout::parent(&path)).map_err(at(&path))?;
        self.pulse.beat();
        layout::store_in_steps(&path, record, &self.pulse).map_err(at(&path))?;
        self.pulse.beat();
        Ok(())
    }

    fn catalog(&self) -> Option<&Catalog> {
        self.copy.as_ref().map(|copy| &copy.seal.catalog)
    }

    fn begin_copy(&mut self, seal: Seal, used_bytes: u64) -> io::Result<()> {
        self.close_copy();
        let path = layout::copy_path(&self.place.path(), &seal);
        self.copy = Some(self.create_copy(&path, seal, used_bytes).map_err(at(&path))?);
        Ok(())
    }

    fn seal_copy(&mut self) -> io::Result<()> {
        let (folder, copy) = (self.place.path(), self.copy());
        let path = layout::seal_path(&layout::copy_path(&folder, &copy.seal));
        copy.images.iter_mut().flat_map(Image::files).for_each(PacedFile::keep_writes);
        // The images' names must be durable before the seal's can be.
        layout::sync_parent(&path).and_then(|()| copy.seal.store(&path)).map_err(at(&path))
    }

    fn restore_copy(&mut self) -> io::Result<()> {
        let Some(OpenCopy { seal, opened_in, images, folder }) = &mut self.copy else { return Ok(()) };
        images.iter().try_for_each(Image::check_files)?;
        let path = &layout::copy_path(opened_in, seal);
        let name =
            |path: &Path| path.strip_prefix(&*opened_in).expect("a copy is in its node's folder").to_owned();
        let find = |path: &Path| {
            layout::if_present(statat(&*folder, name(path), AtFlags::empty()).map_err(Into::into))
                .map_err(at(path))
        };
        for file in images.iter_mut().flat_map(Image::files) {
            if !find(file.path())?.map_or(Ok(false), |found| file.is(&found))? {
                self.lacks_files.store(true, Ordering::SeqCst);
                layout::create_directory(path).map_err(at(path))?;
                check_room(path, file.used_bytes()?).map_err(at(file.path()))?;
                file.restore()?;
                tracing::warn!("{} was removed while in use, and has been put back", file.path().display());
            }
        }
        let (run, seal_path) = (seal.catalog.run, layout::seal_path(path));
        // A lack of descriptors says nothing about the seal.
        let is_damaged = openat(&*folder, name(&seal_path), OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())
            .is_ok_and(|file| !Seal::read(File::from(file)).is_ok_and(|found| found == *seal));
        let has_seal = !is_damaged && find(&seal_path)?.is_some();
        if find(&layout::record_path(opened_in, run, self.me))?.is_none()
            && let Some(record) = self.record.clone()
        {
            self.record_view(run, &record)?;
        }
        if !has_seal {
            self.lacks_files.store(true, Ordering::SeqCst);
            layout::create_directory(&layout::copy_path(&self.place.path(), &self.copy().seal))
                .and_then(|()| self.seal_copy())?;
        }
        self.lacks_files.store(false, Ordering::SeqCst);
        Ok(())
    }

    fn lacks_files(&self) -> bool {
        self.lacks_files.load(Ordering::SeqCst)
    }

    fn unseal_copy(&mut self) {
        let Some(copy) = &self.copy else { return };
        if !may_have_share(&self.place.path(), copy.seal.catalog.run)
            && let Err(error) = layout::remove_seal(&self.path_of(copy))
        {
            tracing::warn!("a stale copy of the disks keeps its seal: {error}");
        }
    }

    fn free_copies(&mut self, run: RunId) {
        self.close_copy();
        if !may_have_share(&self.place.path(), run)
            && let Err(error) = self.remove_copies(run)
        {
            tracing::warn!("a stale copy of the disks stays: {error}");
        }
    }

    fn abandon_copy(&mut self) {
        let Some(copy) = self.copy.take() else { return };
        let path = self.path_of(&copy);
        if let Err(error) = layout::remove_copy(&path, &self.pulse) {
            tracing::warn!("cannot remove {}: {error}", path.display());
        }
    }

    fn read(&mut self, disk: usize, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.copy().images[disk].read(offset, buffer)
    }

    fn announce(&mut self, edits: &[Edit]) -> io::Result<()> {
        for (disk, image) in self.copy().images.iter_mut().enumerate() {
            let mut edits = edits.iter().filter(|edit| edit.span().disk == disk).peekable();
            if edits.peek().is_some() {
                image.announce(edits)?;
            }
        }
        Ok(())
    }

    fn write(&mut self, disk: usize, offset: u64, data: &[u8]) -> io::Result<()> {
        self.copy_to_change()?.images[disk].write(offset, data)
    }

    fn mend(&mut self, disk: usize, offset: u64, data: &[u8]) -> io::Result<()> {
        self.copy().images[disk].write(offset, data)
    }

    fn zero(&mut self, disk: usize, offset: u64, bytes: u64) -> io::Result<()> {
        self.copy_to_change()?.images[disk].zero(offset, bytes)
    }

    fn note_mark(&mut self, mark: Point) {
        self.copy().images.iter_mut().for_each(|image| image.note_mark(mark));
    }

    /// Every disk gets the stamp, since one alone may be put back from a backup.
    fn sync(&mut self, stamp: Stamp) -> io::Result<()> {
        self.copy().images.iter_mut().try_for_each(|image| image.sync(stamp))
    }

    fn next_data(&mut self, disk: usize, from: u64) -> io::Result<Option<u64>> {
        self.copy().images[disk].next_data(from)
    }

    fn used_bytes(&mut self) -> io::Result<u64> {
        self.copy().images.iter().map(Image::used_bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_of_a_view_shows_progress_for_each_of_its_syncs() {
        let directory = tempfile::tempdir().unwrap();
        let mut folder = Folder::new(directory.path(), NodeId(1));
        folder.record_view(RunId(1), &ViewRecord::default()).unwrap();
        assert_eq!(folder.pulse.beats(), 3);
    }
}
