//! The disk space that a job needs, for `spanvm plan`.
//!
//! A job's inputs, scratch files and results are all on the guest's root disk, of which three nodes keep a replica.
//! Any node may be asked to, so each needs the room. Each also writes its share of a snapshot when the guest is suspended.

use std::fmt;
use std::path::PathBuf;

use serde::Serialize;
use spanvm_capacity::{Bytes, FolderNeeds};
use spanvm_job::Request;

use super::machine::measure_image;
use super::root_disk::{DiskFile, overhead_bytes, room_for};
use crate::{Error, Size};

/// The files of a job, and the room that there is for them.
#[derive(Clone, Debug, Default)]
pub struct StorageOptions {
    /// The image, if not the default one.
    pub image: Option<PathBuf>,
    /// The `--disk` file, which is taken to fill up.
    pub disk: Option<PathBuf>,
    /// Inputs that exist.
    pub inputs: Vec<PathBuf>,
    /// The size of any other inputs.
    pub more_inputs: Option<Size>,
    /// All that the job writes outside `/job/out`.
    pub scratch: Option<Size>,
    /// What it leaves in `/job/out`.
    pub results: Option<Size>,
    /// The free space in each node's folder, if that is known.
    pub server_disk: Option<Size>,
}

/// What a node's folder must hold.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Storage {
    image_bytes: u64,
    input_bytes: u64,
    scratch_bytes: u64,
    result_bytes: u64,
    data_disk_bytes: u64,
    overhead_bytes: u64,
    /// Guest memory, after a loss.
    spill_bytes: u64,
    /// The fullest node's share of a snapshot, after a loss.
    snapshot_bytes: u64,
    /// Its redo log, which takes the place of that.
    #[serde(skip_serializing_if = "Option::is_none")]
    redo_log_bytes: Option<u64>,
    /// All of those.
    folder_bytes: u64,
    /// The least size of the root disk.
    root_disk_bytes: u64,
    /// Whether the image's disk cannot grow to that.
    image_is_too_small: bool,
    /// Whether it grows to that only if `spanvm run` is told to.
    needs_scratch_flag: bool,
    folder_is_too_small: bool,
    /// Whether it is too small even without the snapshot.
    cannot_run: bool,
}

impl Storage {
    pub fn of(options: &StorageOptions, spill_bytes: u64, snapshot_bytes: u64) -> Result<Self, Error> {
        let bytes = |size: Option<Size>| size.map_or(0, |size| size.0);
        let sum = |parts: &[u64]| parts.iter().copied().fold(0, u64::saturating_add);
        let image = measure_image(options.image.as_deref())?;
        let data_disk = options.disk.as_deref().map(|path| DiskFile::measure(path, "check --disk"));
        let data_disk_bytes = data_disk.transpose()?.unwrap_or_default().bytes;
        let image_bytes = image.map_or(0, |root| root.file.stored_bytes);
        let request = Request { inputs: options.inputs.clone(), ..Request::default() };
        let staged = request.staged()?;
        image.map(|root| root.bytes_with_inodes_for(staged.files)).transpose()?;
        let input_bytes = sum(&[staged.bytes, bytes(options.more_inputs)]);
        let (scratch_bytes, result_bytes) = (bytes(options.scratch), bytes(options.results));
        let job_bytes = sum(&[input_bytes, scratch_bytes, result_bytes]);
        let overhead_bytes = overhead_bytes(job_bytes);
        let root_disk_bytes = sum(&[image_bytes, room_for(job_bytes)]);
        let needs = FolderNeeds {
            replica_bytes: sum(&[root_disk_bytes, data_disk_bytes]),
            spill_bytes,
            snapshot_bytes,
        };
        let lacks = |bytes| options.server_disk.is_some_and(|free| free.0 < bytes);
        Ok(Self {
            image_bytes,
            input_bytes,
            scratch_bytes,
            result_bytes,
            data_disk_bytes,
            overhead_bytes,
            spill_bytes,
            snapshot_bytes,
            redo_log_bytes: None,
            folder_bytes: needs.to_suspend(),
            root_disk_bytes,
            image_is_too_small: image.is_some_and(|it| it.most_room_bytes() < job_bytes),
            needs_scratch_flag: image.is_some_and(|it| {
                it.bytes_with_room_for(job_bytes) > it.bytes_with_room_for(input_bytes.saturating_mul(2))
            }),
            folder_is_too_small: lacks(needs.to_suspend()),
            cannot_run: lacks(needs.to_run()),
        })
    }

    /// For a durable guest, which cannot run without room for its log.
    pub fn with_redo_log(options: &StorageOptions, spill_bytes: u64, log_bytes: u64) -> Result<Self, Error> {
        let storage = Self::of(options, spill_bytes.saturating_add(log_bytes), 0)?;
        Ok(Self { spill_bytes, redo_log_bytes: Some(log_bytes), ..storage })
    }

    pub fn replica_bytes(&self) -> u64 {
        self.root_disk_bytes.saturating_add(self.data_disk_bytes)
    }

    pub fn fits(&self) -> bool {
        !self.image_is_too_small && self.fits_folder()
    }

    pub fn fits_folder(&self) -> bool {
        !self.folder_is_too_small
    }
}

impl fmt::Display for Storage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Each node needs {} free in its folder:", Bytes(self.folder_bytes))?;
        let parts = [
            ("the image", self.image_bytes),
            ("--in and --inputs", self.input_bytes),
            ("--scratch", self.scratch_bytes),
            ("--results", self.result_bytes),
            ("--disk", self.data_disk_bytes),
            ("tables and checksums", self.overhead_bytes),
            ("guest memory", self.spill_bytes),
            self.redo_log_bytes
                .map_or(("a snapshot, to suspend", self.snapshot_bytes), |it| ("the redo log", it)),
        ];
        for (name, bytes) in parts {
            writeln!(f, "  {name:<24}{:>14}", Bytes(bytes).to_string())?;
        }
        writeln!(
            f,
            "Any node may have to keep one of the disks' three replicas. Local nodes keep all on one disk."
        )?;
        if self.cannot_run {
            writeln!(f, "That is more than --server-disk: the job would fill the servers' disks.")?;
        } else if self.folder_is_too_small {
            writeln!(f, "That is more than --server-disk: the job could run, but could not be suspended.")?;
        }
        if self.image_is_too_small {
            let gib = self.root_disk_bytes.div_ceil(1 << 30);
            writeln!(f, "The job does not fit on the image's disk: build the image with --size {gib}G.")?;
        } else if self.needs_scratch_flag {
            let gib = (self.scratch_bytes + self.result_bytes).div_ceil(1 << 30);
            writeln!(f, "The guest's disk must grow: give `spanvm run` --scratch {gib}G.")?;
        }
        Ok(())
    }
}
