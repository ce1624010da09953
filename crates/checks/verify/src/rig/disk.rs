//! A node's disk, which can hang or fill.
//!
//! The node is started under a seccomp filter that shows us each of its system calls on files (seccomp_unotify(2)).
//! While the disk hangs, a call that names a file on it is not let go on, and only SIGKILL ends its wait, as with a
//! real disk. When it is full, a write into a hole of a file fails, and one over old data does not.
//!
//! This needs no privilege, and no knowledge of which thread does what. Mapped files escape it.

#![expect(unsafe_code, reason = "no library of ours wraps these system calls")]

use std::fs::{self, File};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Arc, mpsc};
use std::{io, thread};

use anyhow::{Context, Result};
use libc::{seccomp_data, seccomp_notif, seccomp_notif_resp, sock_filter};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{SeekFrom, seek};

/// The calls whose first argument is a descriptor.
const BY_DESCRIPTOR: &[i64] = {
    use libc::*;
    &[
        SYS_write,
        SYS_writev,
        SYS_pread64,
        SYS_preadv,
        SYS_preadv2,
        SYS_pwrite64,
        SYS_pwritev,
        SYS_pwritev2,
        SYS_fsync,
        SYS_fdatasync,
        SYS_sync_file_range,
        SYS_fallocate,
        SYS_ftruncate,
        SYS_fstatfs,
        SYS_getdents64,
    ]
};
/// Those whose first is a path.
const BY_PATH: &[i64] =
    &[libc::SYS_open, libc::SYS_rename, libc::SYS_unlink, libc::SYS_mkdir, libc::SYS_rmdir, libc::SYS_statfs];
/// Those whose first is a folder's descriptor, and whose second is a path from there.
const BY_FOLDER_AND_PATH: &[i64] = {
    use libc::*;
    &[SYS_openat, SYS_renameat, SYS_renameat2, SYS_unlinkat, SYS_mkdirat, SYS_statx]
};
/// How soon held calls go on when the disk is mended.
const GLANCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };

#[derive(Default)]
enum Health {
    #[default]
    Sound,
    /// Under this file or folder.
    Hung(PathBuf),
    Filling {
        room_bytes: u64,
    },
}

enum Fate {
    GoOn,
    Wait,
    Fail(i32),
}

pub(crate) struct Disk {
    health: Arc<Mutex<Health>>,
    commands: mpsc::Sender<Command>,
    children: mpsc::Receiver<io::Result<Child>>,
}

impl Disk {
    pub fn new() -> Result<Self> {
        let (commands, to_start) = mpsc::channel::<Command>();
        let (started, children) = mpsc::channel();
        let (filtered, listener) = mpsc::channel();
        // A filter belongs to one thread and to the children that it starts.
        thread::spawn(move || {
            let _ = filtered.send(filter_this_thread());
            to_start.into_iter().try_for_each(|mut command| started.send(command.spawn()))
        });
        let listener = listener.recv()?.context("this kernel lets no seccomp filter hold a system call")?;
        let disk = Self { health: Arc::default(), commands, children };
        let health = disk.health.clone();
        thread::spawn(move || supervise(&listener, &health));
        Ok(disk)
    }

    /// Starts a process that uses this disk.
    pub fn spawn(&self, command: Command) -> io::Result<Child> {
        self.commands.send(command).expect("the thread lives as long as the disk");
        self.children.recv().expect("the thread answers every command")
    }

    pub fn hang(&self, path: &Path) -> io::Result<()> {
        *self.health.lock() = Health::Hung(path.canonicalize()?);
        Ok(())
    }

    pub fn leave_room_for(&self, room_bytes: u64) {
        *self.health.lock() = Health::Filling { room_bytes };
    }

    pub fn mend(&self) {
        *self.health.lock() = Health::Sound;
    }
}

impl Health {
    fn fate_of(&mut self, call: &seccomp_notif) -> Fate {
        match self {
            Self::Hung(path) if file_of(call).is_some_and(|file| is_on(path, &file)) => Fate::Wait,
            Self::Filling { room_bytes } => match room_bytes.checked_sub(room_needed(call)) {
                Some(left) => {
                    *room_bytes = left;
                    Fate::GoOn
                }
                None => Fate::Fail(libc::ENOSPC),
            },
            _ => Fate::GoOn,
        }
    }
}

/// Returns when nothing is left that runs under the filter.
fn supervise(listener: &OwnedFd, health: &Mutex<Health>) {
    let mut held = Vec::new();
    loop {
        let mut polled = [PollFd::new(listener, PollFlags::IN)];
        let _ = poll(&mut polled, Some(&GLANCE));
        if polled[0].revents().contains(PollFlags::HUP) {
            return;
        }
        let call = polled[0].revents().contains(PollFlags::IN).then(|| receive(listener)).flatten();
        let mut health = health.lock();
        if let Some(call) = call {
            match health.fate_of(&call) {
                Fate::GoOn => answer(listener, call.id, None),
                Fate::Wait => held.push(call.id),
                Fate::Fail(error) => answer(listener, call.id, Some(error)),
            }
        }
        if !matches!(*health, Health::Hung(_)) {
            held.drain(..).for_each(|id| answer(listener, id, None));
        }
    }
}

/// The audit log is spared, since only a checker asks for it.
fn is_on(hung: &Path, file: &Path) -> bool {
    file.starts_with(hung)
        && !file.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"audit-"))
}

/// How much of a positioned write lies beyond the first hole that it meets.
fn room_needed(call: &seccomp_notif) -> u64 {
    let seccomp_data { nr, args: [descriptor, _, bytes, offset, ..], .. } = call.data;
    let file = (i64::from(nr) == libc::SYS_pwrite64)
        .then(|| File::open(format!("/proc/{}/fd/{descriptor}", call.pid)));
    let Some(Ok(file)) = file else { return 0 };
    (offset + bytes).saturating_sub(seek(&file, SeekFrom::Hole(offset)).unwrap_or(offset))
}

fn file_of(call: &seccomp_notif) -> Option<PathBuf> {
    let seccomp_data { nr, args: [first, second, ..], .. } = call.data;
    let opened = |descriptor| match descriptor {
        libc::AT_FDCWD => fs::read_link(format!("/proc/{}/cwd", call.pid)).ok(),
        _ => fs::read_link(format!("/proc/{}/fd/{descriptor}", call.pid)).ok(),
    };
    let path_at = |address| {
        let mut bytes = [0; libc::PATH_MAX as usize];
        File::open(format!("/proc/{}/mem", call.pid)).ok()?.read_at(&mut bytes, address).ok()?;
        Some(String::from_utf8_lossy(bytes.split(|&byte| byte == 0).next()?).into_owned())
    };
    match i64::from(nr) {
        number if BY_DESCRIPTOR.contains(&number) => opened(first as i32),
        number if BY_PATH.contains(&number) => Some(opened(libc::AT_FDCWD)?.join(path_at(first)?)),
        _ => Some(opened(first as i32)?.join(path_at(second)?)),
    }
}

fn filter_this_thread() -> io::Result<OwnedFd> {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
    let step = |code: u32, k: u32, jf: u8| sock_filter { code: code as u16, jt: 0, jf, k };
    let mut steps = vec![step(BPF_LD | BPF_W | BPF_ABS, std::mem::offset_of!(seccomp_data, nr) as u32, 0)];
    for number in [BY_DESCRIPTOR, BY_PATH, BY_FOLDER_AND_PATH].concat() {
        steps.push(step(BPF_JMP | BPF_JEQ | BPF_K, number as u32, 1));
        steps.push(step(BPF_RET | BPF_K, libc::SECCOMP_RET_USER_NOTIF, 0));
    }
    steps.push(step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0));
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    rustix::thread::set_no_new_privs(true)?;
    // SAFETY: `program` and its steps outlive the call, which copies them.
    match unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) } {
        -1 => Err(io::Error::last_os_error()),
        // SAFETY: the call has just opened this descriptor, and nothing else owns it.
        listener => Ok(unsafe { OwnedFd::from_raw_fd(listener as i32) }),
    }
}

/// Fails if the caller was killed or interrupted meanwhile.
fn receive(listener: &OwnedFd) -> Option<seccomp_notif> {
    let data = seccomp_data { nr: 0, arch: 0, instruction_pointer: 0, args: [0; 6] };
    let mut call = seccomp_notif { id: 0, pid: 0, flags: 0, data };
    // SAFETY: this request writes one `seccomp_notif`, which is what it is given.
    (unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call) } == 0)
        .then_some(call)
}

/// Fails a call with `error`, or lets it go on.
fn answer(listener: &OwnedFd, id: u64, error: Option<i32>) {
    let flags = if error.is_none() { libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32 } else { 0 };
    let answer = seccomp_notif_resp { id, val: 0, error: -error.unwrap_or(0), flags };
    // SAFETY: this request reads one `seccomp_notif_resp`. It fails only if the caller was killed.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
}
