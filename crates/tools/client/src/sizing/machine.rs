//! The machine that the user asks for, checked before any node hears of it.

use std::fs::{self};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use spanvm_board::boot::{self, Boot, NumaNode};
use spanvm_board::{Config, DiskConfig};
use spanvm_disk::Export;
use spanvm_job::{INITRAMFS, JOB_COMMAND_LINE, Place, Request, SETUP_WORD, SHELL_COMMAND_LINE, Staged};
use spanvm_membership::{Shape, View, numa_ranges};
use spanvm_symbols::Sources;
use spanvm_units::{MAX_RAM_BYTES, MAX_VCPUS, PAGE_BYTES, PageNumber};

use super::root_disk::{DiskFile, RootDisk, SECTOR_BYTES, check_is_file};
use crate::host::terminal;
use crate::{Error, Size};

/// The serial of the disk that `--disk` names.
pub(crate) const DATA_SERIAL: &str = "data";
pub(crate) const ROOT_SERIAL: &str = "root";
const MIN_RAM_BYTES: u64 = 1 << 20;
/// Added RAM lies behind a gap.
const MOST_GROWN_BYTES: u64 = MAX_RAM_BYTES - (1 << 30);
/// With less, an image's Linux hangs or panics before it runs a command. These were measured from 1 to 128 vCPUs.
const LINUX_BYTES: u64 = 32 << 20;
const LINUX_BYTES_PER_VCPU: u64 = 1 << 20;
/// `CONFIG_NR_CPUS` in an image's kernel, which is the most that Linux allows on RISC-V. It ignores any more.
const MOST_LINUX_VCPUS: usize = 512;
const IMAGE_ADVICE: &str = "give --image a folder with Image and rootfs.ext4, such as `make` builds";

/// The guest's hardware, and what it boots.
#[derive(Clone, Debug)]
pub struct MachineOptions {
    /// How many vCPUs it has.
    pub vcpus: usize,
    /// How much RAM it has.
    pub memory: Size,
    /// How many vCPUs it may come to have, if that is more.
    pub max_vcpus: Option<usize>,
    /// The same for its RAM.
    pub max_memory: Option<Size>,
    /// A folder with a kernel and a root disk. With neither this nor `kernel`, the default image is used.
    pub image: Option<PathBuf>,
    /// A kernel, in place of the image's.
    pub kernel: Option<PathBuf>,
    /// An initial RAM disk.
    pub initrd: Option<PathBuf>,
    /// More for the kernel's command line.
    pub append: Option<String>,
    /// A disk whose writes are kept.
    pub disk: Option<PathBuf>,
    /// The least room on the root disk beside the inputs. Without it, there is as much as they take.
    pub scratch: Option<Size>,
}

impl MachineOptions {
    /// The most vCPUs and RAM that the guest may come to have.
    pub(crate) fn largest(&self) -> (usize, Size) {
        (self.max_vcpus.unwrap_or(self.vcpus), self.max_memory.unwrap_or(self.memory))
    }
}

/// A machine whose files can all be read.
pub(crate) struct Machine {
    pub board: Config,
    /// The content of each of the board's disks.
    pub disk_files: Vec<PathBuf>,
    /// The room that a replica of them takes once the job's inputs are there, and any `--scratch` is used.
    pub replica_bytes: u64,
    /// The size of the root disk, if the guest must grow it.
    pub grown_root_bytes: Option<u64>,
    /// Whether a guest with no job has anything to be sent before its shell starts.
    pub needs_setup: bool,
    kernel_path: PathBuf,
    image: Option<PathBuf>,
    kernel: Vec<u8>,
    initrd: Option<Vec<u8>>,
    command_line: String,
}

/// The root disk of an image, or of the default image if that exists.
pub(crate) fn measure_image(image: Option<&Path>) -> Result<Option<RootDisk>, Error> {
    let measure = |image: &Path| RootDisk::measure(&root_disk_of(image), IMAGE_ADVICE);
    image.map_or_else(|| Ok(measure(&default_image()).ok()), |image| measure(image).map(Some))
}

impl Machine {
    pub fn check(options: &MachineOptions, request: &Request) -> Result<Self, Error> {
        let has_job = !request.command.is_empty();
        let needs_image = has_job
            || !request.inputs.is_empty()
            || !request.servers.is_empty()
            || options.scratch.is_some()
            || request.disk_path.is_some();
        let image = options.image.clone().or_else(|| options.kernel.is_none().then(default_image));
        let (kernel_path, advice) = match (&options.kernel, &image) {
            (None, Some(image)) => (image.join("Image"), IMAGE_ADVICE),
            (kernel, _) => (kernel.clone().unwrap_or_default(), "give --kernel an ELF file or a Linux Image"),
        };
        let start_of_line = match image {
            Some(_) if has_job => Some(JOB_COMMAND_LINE),
            Some(_) => Some(SHELL_COMMAND_LINE),
            None if needs_image || options.largest() != (options.vcpus, options.memory) => {
                return Err(Error::NeedsImage);
            }
            None => None,
        };
        let has_setup = needs_image || !request.shares.is_empty() || !request.environment.is_empty();
        let needs_setup = has_setup && image.is_some() && !has_job;
        let size = terminal::size().filter(|_| image.is_some() && !has_job);
        let size = size.map(|(rows, columns)| format!("spanvm.rows={rows} spanvm.cols={columns}"));
        let initrd = options.initrd.as_deref().map(|path| read(path, "check --initrd")).transpose()?;
        if initrd.is_some() && (has_job || needs_setup) {
            return Err(Error::InitrdWithoutRunner);
        }
        let board = Config { has_host_files: request.has_shares(), ..board(options)? };
        let (vcpus, first_vcpus) =
            (board.vcpus, (board.spare_vcpus > 0).then(|| format!("maxcpus={}", options.vcpus)));
        let mut machine = Self {
            board,
            disk_files: Vec::new(),
            replica_bytes: 0,
            grown_root_bytes: None,
            needs_setup,
            kernel: read(&kernel_path, advice)?,
            kernel_path,
            image: image.clone(),
            initrd: initrd.or_else(|| image.is_some().then(|| INITRAMFS.to_vec())),
            command_line: Vec::from_iter(
                [
                    start_of_line,
                    needs_setup.then_some(SETUP_WORD),
                    size.as_deref(),
                    first_vcpus.as_deref(),
                    options.append.as_deref(),
                ]
                .into_iter()
                .flatten(),
            )
            .join(" "),
        };
        if options.kernel.is_none() {
            check_linux_can_use(vcpus)?;
        }
        let least = Size(LINUX_BYTES + vcpus as u64 * LINUX_BYTES_PER_VCPU);
        if options.kernel.is_none() && options.memory < least {
            return Err(Error::TooSmallForLinux { memory: options.memory, least });
        }
        if let Some(image) = image {
            machine.add_root_disk(&root_disk_of(&image), request.staged()?, options.scratch)?;
        }
        if let Some(path) = &options.disk {
            let advice = "make a file for --disk with `truncate -s 1G`";
            let file = DiskFile::measure(path, advice)?;
            machine.add_disk(DATA_SERIAL, path, file, has_job)?;
            // Better to learn now than after the job that it cannot be written back.
            drop(Export::begin(path, file.bytes)?);
        }
        Ok(machine)
    }

    fn add_root_disk(&mut self, path: &Path, staged: Staged, scratch: Option<Size>) -> Result<(), Error> {
        let root = RootDisk::measure(path, IMAGE_ADVICE)?;
        let job_bytes = staged.bytes.saturating_add(scratch.map_or(0, |size| size.0));
        if job_bytes > root.most_room_bytes() {
            return Err(Error::ImageTooSmall { job_bytes, most_bytes: root.most_room_bytes() });
        }
        let bytes = root.bytes_with_room_for(if scratch.is_some() { job_bytes } else { 2 * staged.bytes });
        let bytes = bytes.max(root.bytes_with_inodes_for(staged.files)?);
        self.grown_root_bytes = (bytes > root.file.bytes).then_some(bytes);
        self.replica_bytes += super::root_disk::room_for(job_bytes);
        self.add_disk(ROOT_SERIAL, path, DiskFile { bytes, ..root.file }, true)
    }

    fn add_disk(
        &mut self,
        serial: &str,
        path: &Path,
        DiskFile { bytes, stored_bytes }: DiskFile,
        halts_on_error: bool,
    ) -> Result<(), Error> {
        if bytes == 0 || !bytes.is_multiple_of(SECTOR_BYTES) {
            return Err(Error::DiskSize { path: path.to_owned(), bytes });
        }
        self.board.disks.push(DiskConfig { serial: serial.to_owned(), bytes, halts_on_error });
        self.disk_files.push(path.to_owned());
        self.replica_bytes += stored_bytes;
        Ok(())
    }

    /// About how much of the disks is not holes.
    pub fn stored_disk_bytes(&self) -> u64 {
        self.disk_files.iter().flat_map(fs::metadata).map(|file| file.blocks() * SECTOR_BYTES).sum()
    }

    /// The files that the guest's code comes from, given a job's inputs.
    pub fn sources(&self, inputs: Vec<Place>) -> Sources {
        let absolute = |path: &PathBuf| std::path::absolute(path).unwrap_or_default();
        Sources {
            kernel: absolute(&self.kernel_path),
            root_disk: self.image.as_ref().map(|image| absolute(&root_disk_of(image))),
            inputs: inputs.into_iter().map(|place| place.source).collect(),
        }
    }

    /// What RAM holds at power-on, with a device tree that shows the guest where the first view puts it.
    pub fn boot(&self, view: &View) -> Result<Boot, Error> {
        // A guest that has no later view has the room for all that it may be given.
        let shape = Shape { ram_pages: Size(self.board.ram_bytes).pages(), ..view.shape };
        let ranges = numa_ranges(&View { shape, ..view.clone() }).into_iter().map(|range| NumaNode {
            vcpus: range.vcpus,
            ram: PageNumber(range.pages.start).address()..PageNumber(range.pages.end).address(),
        });
        let numa: Vec<_> = ranges.collect();
        boot::prepare(&self.kernel, self.initrd.as_deref(), &self.command_line, &self.board, &numa)
            .map_err(|reason| Error::Boot { kernel: self.kernel_path.clone(), reason })
    }
}

pub(crate) fn check_linux_can_use(vcpus: usize) -> Result<(), Error> {
    (vcpus <= MOST_LINUX_VCPUS).then_some(()).ok_or(Error::TooManyForLinux { vcpus, most: MOST_LINUX_VCPUS })
}

pub(crate) fn check_size(vcpus: usize, memory: Size) -> Result<(), Error> {
    if !(1..=MAX_VCPUS).contains(&vcpus) {
        return Err(Error::Vcpus(vcpus));
    }
    if !(MIN_RAM_BYTES..=MAX_RAM_BYTES).contains(&memory.0) || !memory.0.is_multiple_of(PAGE_BYTES as u64) {
        return Err(Error::Memory(memory));
    }
    Ok(())
}

fn board(options: &MachineOptions) -> Result<Config, Error> {
    let (&MachineOptions { vcpus, memory, .. }, (most_vcpus, most_memory)) = (options, options.largest());
    check_size(vcpus, memory)?;
    if !(vcpus..=MAX_VCPUS).contains(&most_vcpus) {
        return Err(Error::Limit("cpus", format!("{vcpus} to {MAX_VCPUS}")));
    } else if !(memory.0..=MOST_GROWN_BYTES.max(memory.0)).contains(&most_memory.0) {
        return Err(Error::Limit("memory", format!("{memory} to {}", Size(MOST_GROWN_BYTES.max(memory.0)))));
    }
    Ok(Config {
        vcpus: most_vcpus,
        spare_vcpus: most_vcpus - vcpus,
        ram_bytes: memory.0,
        spare_ram_bytes: most_memory.0 - memory.0,
        rng_seed: rand::random(),
        ..Config::default()
    })
}

pub(super) fn root_disk_of(image: &Path) -> PathBuf {
    image.join("rootfs.ext4")
}

/// `$SPANVM_IMAGE`, or the image that was installed or built with this program, or else the current folder's.
pub(crate) fn default_image() -> PathBuf {
    const IN_TREE: &str = "build/guest/linux";
    let program = std::env::current_exe().unwrap_or_default();
    let installed = program.ancestors().nth(2).map(|prefix| prefix.join("share/spanvm/image"));
    let built = program.ancestors().map(|tree| tree.join(IN_TREE));
    let beside_program = || installed.into_iter().chain(built).find(|image| image.is_dir());
    std::env::var_os("SPANVM_IMAGE").map(PathBuf::from).or_else(beside_program).unwrap_or(IN_TREE.into())
}

fn read(path: &Path, advice: &'static str) -> Result<Vec<u8>, Error> {
    check_is_file(path, advice)?;
    fs::read(path).map_err(|reason| Error::Unreadable { path: path.to_owned(), reason, advice })
}
