//! What a confined thread can and cannot do. Confinement binds a thread, so each test gives one up.

#![allow(unsafe_code)]

use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{ptr, thread};

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap, mmap_anonymous, mprotect};
use rustix::net::{AddressFamily, SocketType};
use rustix::thread::{CapabilitySet, capabilities};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter, TargetArch};
use spanvm_confinement::{NextLife, confine};

/// The loader's descriptors stay taken only if no unconfined thread closes one, and the tests may share a process.
fn alone() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A filter under which the kernel seems to lack some calls.
fn old_kernel(lacking: &[i64]) -> BpfProgram {
    let (rules, absent) =
        (lacking.iter().map(|&call| (call, Vec::new())), SeccompAction::Errno(libc::ENOSYS as u32));
    let filter = SeccompFilter::new(rules.collect(), SeccompAction::Allow, absent, TargetArch::x86_64);
    filter.unwrap().try_into().unwrap()
}

/// Runs `trial` confined to `ROOT/own`, on a kernel that lacks some calls. It is given ROOT and the gaps.
fn confined_without(lacking: &[i64], trial: impl FnOnce(&Path, &[String]) + Send) {
    let folder = tempfile::tempdir().unwrap();
    let root = folder.path();
    fs::create_dir(root.join("own")).unwrap();
    ["key", "secret"].iter().for_each(|name| fs::write(root.join(name), name).unwrap());
    thread::scope(|scope| {
        scope.spawn(|| {
            seccompiler::apply_filter(&old_kernel(lacking)).unwrap();
            trial(root, &confine(&root.join("own")).gaps);
        });
    });
    assert_eq!(fs::read_to_string(root.join("secret")).unwrap(), "secret");
}

fn confined(trial: impl FnOnce(&Path) + Send) {
    confined_without(&[], |root, gaps| {
        assert_eq!(gaps, [""; 0], "this test needs a host with Landlock and seccomp");
        trial(root);
    });
}

fn refusal<T>(outcome: io::Result<T>) -> Option<ErrorKind> {
    outcome.err().map(|error| error.kind())
}

#[test]
fn own_folder_threads_and_tcp_still_work() {
    let _alone = alone();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    confined(|root| {
        fs::create_dir(root.join("own/inner")).unwrap();
        fs::write(root.join("own/file"), "bytes").unwrap();
        fs::hard_link(root.join("own/file"), root.join("own/inner/file")).unwrap();
        fs::remove_dir_all(root.join("own/inner")).unwrap();
        let address = listener.local_addr().unwrap();
        let _near = thread::spawn(move || TcpStream::connect(address).unwrap()).join().unwrap();
        listener.accept().unwrap();
        fs::read("/proc/meminfo").unwrap();
    });
}

#[test]
fn no_other_file_can_be_read_or_changed() {
    let _alone = alone();
    confined(|root| {
        let (secret, denied) = (root.join("secret"), Some(ErrorKind::PermissionDenied));
        assert_eq!(refusal(fs::read(&secret)), denied);
        assert_eq!(refusal(fs::read(root.join("key"))), denied);
        assert_eq!(refusal(fs::read("/etc/passwd")), denied);
        assert_eq!(refusal(fs::read_dir(root)), denied);
        assert_eq!(refusal(fs::remove_file(&secret)), denied);
        assert_eq!(refusal(fs::write(root.join("key"), "")), denied);
        assert_eq!(refusal(fs::write(root.join("new"), "")), denied);
        assert_eq!(refusal(File::options().write(true).open("/proc/self/mem")), denied);
        assert!(fs::hard_link(&secret, root.join("own/stolen")).is_err());
        let truncated = rustix::fs::open(root.join("key"), OFlags::RDONLY | OFlags::TRUNC, Mode::empty());
        assert_eq!(truncated.err(), Some(Errno::NOSYS));
        assert_eq!(rustix::fs::chmod(&secret, Mode::RWXO), Err(Errno::NOSYS));
    });
}

#[test]
fn no_process_can_be_started_or_signalled_and_no_port_opened() {
    let _alone = alone();
    confined(|_| {
        let absent = Some(ErrorKind::Unsupported);
        assert_eq!(refusal(Command::new("/bin/true").status()), absent);
        assert_eq!(rustix::process::test_kill_process(rustix::process::Pid::INIT), Err(Errno::NOSYS));
        assert_eq!(refusal(TcpListener::bind("127.0.0.1:0")), absent);
        let unbound = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        assert_eq!(rustix::net::listen(unbound, 1), Err(Errno::NOSYS));
        assert_eq!(refusal(UdpSocket::bind("127.0.0.1:0")), absent);
        assert_eq!(refusal(UnixStream::connect("/run/any")), absent);
    });
}

#[test]
fn no_memory_is_writable_and_executable_or_becomes_executable() {
    let _alone = alone();
    confined(|_| {
        // SAFETY: the kernel chooses the address.
        let map =
            |protection| unsafe { mmap_anonymous(ptr::null_mut(), 4096, protection, MapFlags::PRIVATE) };
        assert_eq!(map(ProtFlags::WRITE | ProtFlags::EXEC), Err(Errno::NOSYS));
        let data = map(ProtFlags::WRITE).unwrap();
        // SAFETY: nothing refers to the page.
        assert_eq!(unsafe { mprotect(data, 4096, MprotectFlags::EXEC) }, Err(Errno::NOSYS));
    });
}

#[test]
fn no_file_of_its_own_can_be_mapped_as_code_under_any_descriptor() {
    let _alone = alone();
    confined(|root| {
        fs::write(root.join("own/code"), [0xc3]).unwrap();
        let file = File::open(root.join("own/code")).unwrap();
        // SAFETY: the kernel chooses the address.
        let code = unsafe { mmap(ptr::null_mut(), 1, ProtFlags::EXEC, MapFlags::PRIVATE, &file, 0) };
        assert_eq!(code, Err(Errno::NOSYS));
        for loaders in 3..8 {
            // SAFETY: the filter lets neither call touch the descriptor.
            assert_eq!(unsafe { (libc::dup2(file.as_raw_fd(), loaders), libc::close(loaders)) }, (-1, 0));
            assert!(fs::read_link(format!("/proc/self/fd/{loaders}")).is_ok());
        }
    });
}

#[test]
fn kernel_without_landlock_is_reported_and_calls_are_still_filtered() {
    let _alone = alone();
    confined_without(&[libc::SYS_landlock_create_ruleset], |root, gaps| {
        assert!(matches!(gaps, [gap] if gap.contains("lacks Landlock")), "{gaps:?}");
        fs::read(root.join("secret")).unwrap();
        assert!(TcpListener::bind("127.0.0.1:0").is_err());
    });
}

#[test]
fn kernel_without_seccomp_is_reported_and_files_and_capabilities_are_still_withheld() {
    let _alone = alone();
    confined_without(&[libc::SYS_seccomp], |root, gaps| {
        assert!(matches!(gaps, [gap] if gap.contains("no seccomp filter")), "{gaps:?}");
        assert!(fs::read(root.join("secret")).is_err());
        let kept = CapabilitySet::DAC_OVERRIDE | CapabilitySet::SYS_RESOURCE;
        assert!(kept.contains(capabilities(None).unwrap().permitted));
    });
}

/// On a host that cannot seal memory, only the filter is tried, and the test below stands for the rest.
#[test]
fn next_life_cannot_be_made_to_load_a_file_of_its_own() {
    // SAFETY: an empty range seals nothing.
    let can_seal = unsafe { libc::syscall(libc::SYS_mseal, 0usize, 0usize, 0usize) } == 0;
    try_to_load_a_file(&[], can_seal);
}

/// Expected to fail: see journal/bugs/confinement-gaps.md.
#[test]
#[should_panic = "the loader has mapped a file of the node's own"]
fn expected_failure_next_life_cannot_be_made_to_load_a_file_on_a_kernel_without_mseal() {
    try_to_load_a_file(&[libc::SYS_mseal], true);
}

/// The process tries every way to a file of its own, and then starts anew as it may, to list these tests.
fn try_to_load_a_file(lacking: &[i64], attacks_seal: bool) {
    let (_alone, old_kernel) = (alone(), old_kernel(lacking));
    let folder = tempfile::tempdir().unwrap();
    let (own, maps) = (folder.path().to_owned(), fs::read_to_string("/proc/self/maps").unwrap());
    let find = |name| maps.split_whitespace().find(|word| word.contains(name)).unwrap().to_owned();
    let (loader, written) = (find("ld-linux"), own.join("written.so").display().to_string());
    fs::copy(find("libgcc_s"), &written).unwrap();
    let enter = move || {
        seccompiler::apply_filter(&old_kernel).map_err(|_| ErrorKind::Unsupported)?;
        let debug = "LD_DEBUG=libs";
        let next_life = NextLife::fix(&["test".into(), "--list".into()], &[debug.into()])?;
        if !confine(&own).gaps.is_empty() {
            return Err(ErrorKind::Unsupported.into());
        }
        let text = |text: &str| CString::new(text).unwrap().into_raw() as usize;
        let list =
            |words: &[&str]| Vec::from_iter(words.iter().map(|it| text(it)).chain([0])).leak().as_ptr();
        let preload = list(&[debug, &format!("LD_PRELOAD={written}")]) as usize;
        let run = list(&["loader", "--preload", &written, "--list-tunables"]) as usize;
        let (program, arguments, environment) = ((16 << 32) + 24, 17usize << 32, 18usize << 32);
        // SAFETY: the strings and lists are leaked, and nothing refers to the environment's page.
        unsafe {
            for (program, arguments, environment) in [
                (text("/proc/self/exe"), list(&["test", "--list"]) as usize, preload),
                (program, arguments, preload),
                (text(&loader), run, environment),
                (text(&loader), arguments, environment),
                (program, run, environment),
            ] {
                libc::syscall(libc::SYS_execve, program, arguments, environment);
            }
            if !attacks_seal {
                return Err(next_life.begin());
            }
            let (page, writable) = (environment as *mut libc::c_void, libc::PROT_READ | libc::PROT_WRITE);
            let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
            let (other, over) =
                (libc::mmap(ptr::null_mut(), 4096, writable, flags, -1, 0), flags | libc::MAP_FIXED);
            if libc::mprotect(page, 4096, writable) == 0
                || libc::mmap(page, 4096, writable, over, -1, 0) == page
                || libc::mremap(other, 4096, 4096, libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED, page) == page
            {
                page.copy_from(preload as _, 3 * size_of::<usize>());
            } else {
                // Either would leave an environment without `LD_DEBUG`.
                libc::madvise(page, 4096, libc::MADV_DONTNEED);
                libc::munmap(page, 4096);
            }
        }
        Err(next_life.begin())
    };
    // SAFETY: none of that takes a lock but the allocator's, which the C library hands over at a fork.
    let output = unsafe { Command::new("unused").pre_exec(enter).output() };
    let output = output.expect("this test needs a host with Landlock and seccomp");
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(!log.contains("written.so"), "the loader has mapped a file of the node's own");
    assert!(
        log.contains("calling init") && String::from_utf8_lossy(&output.stdout).contains("next_life_cannot")
    );
}
