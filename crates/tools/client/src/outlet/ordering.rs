//! Whether a file system puts a file's data on the disk before the size and the blocks that lead to it.
//!
//! One that does not can show, after a loss of power, whatever its disk held before in the place of what was not synced.
//! So can an ext4 that does, if its disk has refused a write.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use rustix::fs::{AtFlags, StatxFlags, major, minor, statx};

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

/// Whether a write-back may have failed. Another program may have taken the error, but ext4 counts a warning too.
pub(super) fn has_warned(file: &File) -> io::Result<bool> {
    Ok(ask_ext4(file, "warning_count")?.is_some_and(|count| count != "0"))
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
