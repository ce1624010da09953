//! Whether a file system puts a file's data on the disk before the size and the blocks that lead to it.
//!
//! One that does not can show, after a loss of power, whatever its disk held before in the place of what was not synced.
//! So can an ext4 that does, if its disk has refused a write.

use std::fs::{self, DirEntry, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use rustix::fs::{AtFlags, FsWord, StatxFlags, fstatfs, major, minor, statx};

/// The least that a disk writes.
pub(super) const SECTOR_BYTES: u64 = 512;
/// A plain write makes a file longer in steps, each of which ends with a page or with the write. No disk gets another size.
pub(super) const PAGE_BYTES: u64 = 4096;

/// These are from statfs(2).
const EXT4_MAGIC: FsWord = 0xef53;
const OVERLAY_MAGIC: FsWord = 0x794c_7630;

/// They show zeros or a shorter file, or leave nothing at all. Any other is not trusted.
const ORDERED_TYPES: [&str; 9] =
    ["ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "tmpfs", "ramfs"];
const UNORDERED_OPTIONS: [&str; 4] = ["data=writeback", "nobarrier", "barrier=0", "nodatacow"];

/// STATX_MNT_ID_UNIQUE of statx(2), which came with Linux 6.8. The older kind of number is used again by the next mount.
const UNIQUE_MOUNT: StatxFlags = StatxFlags::from_bits_retain(0x4000);

/// A number that stays the same only until the file's page cache may have been lost, by a boot or a new mount.
pub(super) fn mount_of(file: &File) -> Option<u64> {
    let about = statx(file, "", AtFlags::EMPTY_PATH, UNIQUE_MOUNT).ok()?;
    (about.stx_mask & UNIQUE_MOUNT.bits() != 0).then(|| about.stx_mnt_id ^ super::this_boot())
}

/// Whether a failed write-back may have left old blocks. Another program may have taken the error, but ext4 counts a warning
/// too, for as long as it is mounted. Any ext4 may lie under an overlay.
pub(super) fn may_have_failed(file: &File, is_same_mount: bool) -> io::Result<bool> {
    let has_warned =
        |disk: DirEntry| fs::read(disk.path().join("warning_count")).is_ok_and(|count| count != b"0\n");
    Ok(match fstatfs(file)?.f_type {
        EXT4_MAGIC => !is_same_mount || ask_ext4(file, "warning_count")?.is_none_or(|count| count != "0"),
        OVERLAY_MAGIC => fs::read_dir("/sys/fs/ext4").is_ok_and(|disks| disks.flatten().any(has_warned)),
        _ => false,
    })
}

/// Whether a loss of power is sure to leave no old blocks in `file`.
pub(super) fn orders_data(file: &File) -> io::Result<bool> {
    let about = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd()))?;
    let mount = about.lines().find_map(|line| line.strip_prefix("mnt_id:")).map(str::trim);
    let mounts = String::from_utf8_lossy(&fs::read("/proc/self/mountinfo")?).into_owned();
    let line = mounts.lines().find(|line| line.split(' ').next() == mount);
    // The options of an ext4 do not show that it has no journal.
    Ok(line.is_some_and(is_ordered_mount)
        && ask_ext4(file, "journal_task")?.is_none_or(|task| task != "<none>"))
}

/// Takes a line of `mountinfo`, as proc_pid_mountinfo(5) describes it.
fn is_ordered_mount(line: &str) -> bool {
    let Some((_, file_system)) = line.split_once(" - ") else { return false };
    let mut fields = file_system.split(' ');
    fields.next().is_some_and(|kind| ORDERED_TYPES.contains(&kind))
        && fields.nth(1).is_some_and(|options| !options.split(',').any(|it| UNORDERED_OPTIONS.contains(&it)))
}

/// Any other file system has no such entry.
fn ask_ext4(file: &File, entry: &str) -> io::Result<Option<String>> {
    let device = file.metadata()?.dev();
    let disk =
        fs::read_link(format!("/sys/dev/block/{}:{}", major(device), minor(device))).unwrap_or_default();
    let name = disk.file_name().unwrap_or_default().to_string_lossy();
    Ok(fs::read_to_string(format!("/sys/fs/ext4/{name}/{entry}")).ok().map(|text| text.trim().into()))
}
