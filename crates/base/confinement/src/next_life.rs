//! The one program, command line and environment that a node can execute.
//!
//! With others of its choice, it could have the loader run a file of its own. A filter cannot read the arguments of
//! `execve`, but it sees their addresses. So each life lays them out at fixed addresses, in memory that it then seals.
//! Linux seals memory from 6.10 on. Before that, the memory is only read-only.

#![allow(unsafe_code, reason = "no library executes from given addresses")]

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::{env, io};

use libc::{MAP_ANONYMOUS, MAP_FIXED_NOREPLACE, MAP_PRIVATE, PROT_READ, PROT_WRITE};

/// Three lists, far from where Linux puts a program, its heap and its mappings.
const PROGRAMS: usize = 16 << 32;
pub(crate) const ARGUMENTS: usize = 17 << 32;
pub(crate) const ENVIRONMENT: usize = 18 << 32;

const OWN_FILE: &str = "/proc/self/exe";
/// The two strings of [`PROGRAMS`], which follow its three pointers.
pub(crate) const BY_FILE: usize = PROGRAMS + 3 * size_of::<usize>();
pub(crate) const BY_NAME: usize = BY_FILE + OWN_FILE.len() + 1;

/// What this process will execute.
#[derive(Debug)]
pub struct NextLife {
    program: PathBuf,
}

impl NextLife {
    /// Each life must call this once, before it hears from anyone.
    pub fn fix(arguments: &[OsString], environment: &[OsString]) -> io::Result<Self> {
        let program = env::current_exe().unwrap_or(OWN_FILE.into());
        seal(PROGRAMS, &[OWN_FILE.into(), program.clone().into()])?;
        seal(ARGUMENTS, arguments)?;
        seal(ENVIRONMENT, environment)?;
        Ok(Self { program })
    }

    /// The process keeps its name, unless its program has been moved or replaced. Returns only if it fails.
    pub fn begin(&self) -> io::Error {
        let is_in_place = env::current_exe().is_ok_and(|path| path == self.program && path.exists());
        let program = if is_in_place { BY_NAME } else { BY_FILE };
        // SAFETY: `fix` has put a string and two lists there, for the life of the process.
        unsafe { libc::execve(program as _, ARGUMENTS as _, ENVIRONMENT as _) };
        io::Error::last_os_error()
    }
}

/// Lays out a list as C has it: a pointer to each string, a null pointer, and the strings.
fn seal(address: usize, strings: &[OsString]) -> io::Result<()> {
    let start = address + (strings.len() + 1) * size_of::<usize>();
    let (mut pointers, mut text) = (Vec::new(), Vec::new());
    for string in strings {
        pointers.extend((start + text.len()).to_ne_bytes());
        text.extend(string.as_bytes().iter().chain(&[0]));
    }
    let list = [&pointers[..], &0usize.to_ne_bytes(), &text].concat();
    let flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
    // SAFETY: the mapping replaces nothing, and is as long as the list.
    unsafe {
        let memory = libc::mmap(address as _, list.len(), PROT_READ | PROT_WRITE, flags, -1, 0);
        if memory as usize != address {
            return Err(io::Error::last_os_error());
        }
        memory.copy_from_nonoverlapping(list.as_ptr().cast(), list.len());
        if libc::mprotect(memory, list.len(), PROT_READ) != 0 {
            return Err(io::Error::last_os_error());
        }
        // An older kernel, or a container's own filter, refuses this. The node runs all the same.
        libc::syscall(libc::SYS_mseal, memory, list.len(), 0usize);
    }
    Ok(())
}
