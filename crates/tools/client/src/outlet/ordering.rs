//! Whether a file system puts a file's data on the disk before the size and the blocks that lead to it.
//!
//! One that does not can show, after a loss of power, whatever its disk held before in the place of what was not synced.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use rustix::fs::{major, minor};

/// They show zeros or a shorter file, or leave nothing at all. Any other is not trusted.
const ORDERED_TYPES: [&str; 9] =
    ["ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "tmpfs", "ramfs"];
const UNORDERED_OPTIONS: [&str; 4] = ["data=writeback", "nobarrier", "barrier=0", "nodatacow"];

/// Whether `file` is sure never to show old blocks.
pub(super) fn orders_data(file: &File) -> io::Result<bool> {
    let about = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd()))?;
    let mount = about.lines().find_map(|line| line.strip_prefix("mnt_id:")).map(str::trim);
    let mounts = String::from_utf8_lossy(&fs::read("/proc/self/mountinfo")?).into_owned();
    let line = mounts.lines().find(|line| line.split(' ').next() == mount);
    Ok(line.is_some_and(is_ordered_mount) && !lacks_journal(file.metadata()?.dev()))
}

/// Takes a line of `mountinfo`, as proc_pid_mountinfo(5) describes it.
fn is_ordered_mount(line: &str) -> bool {
    let Some((_, file_system)) = line.split_once(" - ") else { return false };
    let mut fields = file_system.split(' ');
    fields.next().is_some_and(|kind| ORDERED_TYPES.contains(&kind))
        && fields.nth(1).is_some_and(|options| !options.split(',').any(|it| UNORDERED_OPTIONS.contains(&it)))
}

/// The options of an ext4 do not show that it has no journal. Any other file system has no such entry.
fn lacks_journal(device: u64) -> bool {
    let disk =
        fs::read_link(format!("/sys/dev/block/{}:{}", major(device), minor(device))).unwrap_or_default();
    let name = disk.file_name().unwrap_or_default().to_string_lossy();
    fs::read_to_string(format!("/sys/fs/ext4/{name}/journal_task")).is_ok_and(|task| task.trim() == "<none>")
}
