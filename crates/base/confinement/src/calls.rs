//! The system calls that a node can make, enforced by a seccomp filter.
//!
//! Any other fails with `ENOSYS`, which `strace` shows. It does not kill: every node runs the same code, so a call that
//! a newer C library makes on some rare path would kill them all at once, where an error makes the library fall back.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::os::fd::RawFd;

use libc::*;
use seccompiler::{BackendError, BpfProgram, SeccompAction, SeccompFilter, TargetArch};
use seccompiler::{SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompRule};

use crate::loader;
use crate::next_life::{ARGUMENTS, BY_FILE, BY_NAME, ENVIRONMENT};

/// The kernel remembers that these are allowed whatever their arguments, and does not run the filter for them.
#[rustfmt::skip]
const ALWAYS: &[c_long] = &[
    // Memory.
    SYS_brk, SYS_madvise, SYS_mremap, SYS_mseal, SYS_munmap, SYS_userfaultfd,
    // Threads and signals.
    SYS_arch_prctl, SYS_exit, SYS_exit_group, SYS_futex, SYS_restart_syscall, SYS_rseq, SYS_rt_sigaction,
    SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sched_getaffinity, SYS_sched_setaffinity, SYS_sched_yield,
    SYS_set_robust_list, SYS_set_tid_address, SYS_sigaltstack,
    // Time, and facts about this process.
    SYS_clock_getres, SYS_clock_gettime, SYS_clock_nanosleep, SYS_getcpu, SYS_getcwd, SYS_getegid, SYS_geteuid,
    SYS_getgid, SYS_getpid, SYS_getrandom, SYS_getrusage, SYS_gettid, SYS_gettimeofday, SYS_getuid, SYS_nanosleep,
    SYS_sysinfo, SYS_time, SYS_umask, SYS_uname,
    // Descriptors.
    SYS_close, SYS_dup, SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait, SYS_epoll_pwait2,
    SYS_epoll_wait, SYS_eventfd2, SYS_pipe2, SYS_poll, SYS_ppoll, SYS_read, SYS_readv, SYS_write, SYS_writev,
    // Connections. A node listens on its one port by now. `listen` alone would bind another.
    SYS_accept4, SYS_connect, SYS_getpeername, SYS_getsockname, SYS_getsockopt, SYS_recvfrom, SYS_recvmsg,
    SYS_sendmsg, SYS_sendto, SYS_setsockopt, SYS_shutdown,
    // Open files.
    SYS_fadvise64, SYS_fallocate, SYS_fdatasync, SYS_flock, SYS_fstat, SYS_fstatfs, SYS_fsync, SYS_ftruncate,
    SYS_getdents64, SYS_lseek, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_pwrite64, SYS_pwritev, SYS_pwritev2,
    SYS_sync_file_range,
    // Paths. Landlock says which can be changed.
    SYS_access, SYS_faccessat, SYS_faccessat2, SYS_link, SYS_linkat, SYS_lstat, SYS_mkdir, SYS_mkdirat,
    SYS_newfstatat, SYS_readlink, SYS_readlinkat, SYS_rename, SYS_renameat, SYS_renameat2, SYS_rmdir, SYS_stat,
    SYS_statfs, SYS_statx, SYS_unlink, SYS_unlinkat,
];

/// The bits of an `ioctl`'s request that name a driver, and their value for userfaultfd.
const DRIVER: c_int = 0xff00;
const USERFAULTFD: c_int = 0xaa00;
const SOCKET_TYPE: c_int = 0xf;
/// How `rustix` finds the clock that needs no system call.
const PR_GET_AUXV: c_int = 0x4155_5856;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    #[error("its seccomp filter does not compile: {0}")]
    Compile(#[from] BackendError),
    #[error("the kernel takes no seccomp filter: {0}")]
    Refused(io::Error),
    #[error("it cannot set descriptors aside for its loader: {0}")]
    Descriptors(io::Error),
}

/// The argument at an index has, under a mask, a value.
#[derive(Clone, Copy)]
struct Bits(u8, c_int, c_int);

const fn is(index: u8, value: c_int) -> Bits {
    Bits(index, !0, value)
}

const fn has(index: u8, flag: c_int) -> Bits {
    Bits(index, flag, flag)
}

const fn lacks(index: u8, flag: c_int) -> Bits {
    Bits(index, flag, 0)
}

/// Calls that are allowed if all the conditions of one of their rows hold.
fn conditional(loaders: Range<RawFd>) -> Vec<(c_long, Vec<Bits>)> {
    let stream = Bits(1, SOCKET_TYPE, SOCK_STREAM);
    let mut rows = vec![
        // No mapping is writable and executable, and none becomes executable.
        (SYS_mmap, vec![lacks(2, PROT_EXEC)]),
        (SYS_mmap, vec![lacks(2, PROT_WRITE), has(3, MAP_ANONYMOUS)]),
        (SYS_mprotect, vec![lacks(2, PROT_EXEC)]),
        // Threads, and no processes. The flags of `clone3` cannot be seen, so the C library must fall back on this.
        (SYS_clone, vec![has(0, CLONE_THREAD)]),
        (SYS_tgkill, vec![is(0, std::process::id() as c_int)]),
        (SYS_prlimit64, vec![is(0, 0)]),
        (SYS_socket, vec![is(0, AF_INET), stream, is(2, 0)]),
        (SYS_socket, vec![is(0, AF_INET6), stream, is(2, 0)]),
        (SYS_ioctl, vec![is(1, FIONBIO as c_int)]),
        (SYS_ioctl, vec![Bits(1, DRIVER, USERFAULTFD)]),
    ];
    // Only the loader maps files as code, and nothing can take the place of its descriptors.
    rows.extend(loaders.map(|file| (SYS_mmap, vec![lacks(2, PROT_WRITE), is(4, file)])));
    for call in [SYS_dup2, SYS_dup3] {
        rows.extend([STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO].map(|stream| (call, vec![is(1, stream)])));
    }
    // Before Linux 6.2, Landlock lets a file that is opened only for reading be truncated.
    for (call, flags) in [(SYS_open, 1), (SYS_openat, 2)] {
        let ways = [lacks(flags, O_TRUNC), Bits(flags, O_ACCMODE, O_WRONLY), Bits(flags, O_ACCMODE, O_RDWR)];
        rows.extend(ways.map(|way| (call, vec![way])));
    }
    // `F_SETOWN` would let a descriptor signal another process.
    let commands = [F_DUPFD_CLOEXEC, F_GETFD, F_SETFD, F_GETFL, F_SETFL];
    rows.extend(commands.map(|command| (SYS_fcntl, vec![is(1, command)])));
    let options = [PR_SET_NAME, PR_GET_NAME, PR_SET_TIMERSLACK, PR_GET_AUXV];
    rows.extend(options.map(|option| (SYS_prctl, vec![is(0, option)])));
    rows
}

/// Steps that make closing any of these succeed and do nothing. The loader would give up at an error, and the library has
/// only one action for a refusal.
fn keep_open(descriptors: Range<RawFd>) -> BpfProgram {
    let step = |code: u32, k: u32, jt, jf| seccompiler::sock_filter { code: code as u16, jt, jf, k };
    let load = |offset: usize| step(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
    vec![
        load(std::mem::offset_of!(seccomp_data, nr)),
        step(BPF_JMP | BPF_JEQ | BPF_K, SYS_close as u32, 0, 4),
        load(std::mem::offset_of!(seccomp_data, args)),
        step(BPF_JMP | BPF_JGE | BPF_K, descriptors.start as u32, 0, 2),
        step(BPF_JMP | BPF_JGE | BPF_K, descriptors.end as u32, 1, 0),
        step(BPF_RET | BPF_K, SECCOMP_RET_ERRNO, 0, 0),
    ]
}

fn compile(loaders: Range<RawFd>) -> Result<BpfProgram, BackendError> {
    let condition = |Bits(index, mask, value)| {
        let operation = SeccompCmpOp::MaskedEq((mask as u32).into());
        SeccompCondition::new(index, SeccompCmpArgLen::Dword, operation, (value as u32).into())
    };
    let mut rules = BTreeMap::from_iter(ALWAYS.iter().map(|&call| (call, Vec::new())));
    for (call, row) in conditional(loaders) {
        let rule = SeccompRule::new(row.into_iter().map(condition).collect::<Result<_, _>>()?)?;
        rules.entry(call).or_default().push(rule);
    }
    let is_address = |(index, address): (u8, usize)| {
        SeccompCondition::new(index, SeccompCmpArgLen::Qword, SeccompCmpOp::Eq, address as u64)
    };
    for program in [BY_FILE, BY_NAME] {
        let row = (0..).zip([program, ARGUMENTS, ENVIRONMENT]).map(is_address);
        rules.entry(SYS_execve).or_default().push(SeccompRule::new(row.collect::<Result<_, _>>()?)?);
    }
    let refuse = SeccompAction::Errno(ENOSYS as u32);
    SeccompFilter::new(rules, refuse, SeccompAction::Allow, TargetArch::x86_64)?.try_into()
}

#[allow(unsafe_code, reason = "the library cannot pass this flag")]
pub(crate) fn restrict(loaders: Range<RawFd>) -> Result<(), Error> {
    loader::occupy(loaders.clone()).map_err(Error::Descriptors)?;
    let mut steps = [keep_open(loaders.clone()), compile(loaders)?].concat();
    let program = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr().cast() };
    // Before Linux 5.16, a filter would otherwise switch off speculation that translated code depends on for its speed.
    let flags = SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the library's steps are laid out as the kernel's, and the kernel only reads them during the call.
    match unsafe { syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &raw const program) } {
        0 => Ok(()),
        _ => Err(Error::Refused(io::Error::last_os_error())),
    }
}
