//! Names for the guest's addresses, found without its help.
//!
//! The kernel is where its `System.map` or its ELF file says. A user's program may be anywhere, so it is known by
//! its bytes: a page of position-independent code is in memory exactly as it is in its file.
//!
//! A file that is missing or damaged costs some names, and is never an error.

mod elf;
mod files;
mod kernel;
mod names;
mod programs;
mod table;

use std::fmt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use spanvm_profile::Code;
use spanvm_units::{PAGE_BYTES, PageNumber};

use crate::kernel::Kernel;
use crate::programs::Programs;

/// The files on this machine that a guest's code comes from.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sources {
    /// An ELF file, or a Linux `Image` with `System.map` beside it.
    pub kernel: PathBuf,
    /// An ext4 file system.
    pub root_disk: Option<PathBuf>,
    /// Files and folders.
    pub inputs: Vec<PathBuf>,
}

/// Where an address is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Place {
    /// The name of a program or library, or `kernel`, or `?`.
    pub file: String,
    /// The function or variable. One whose name has been stripped goes by its address in the file.
    pub symbol: String,
    /// How far into that it is.
    pub offset: u64,
}

/// All that is known of a guest's code.
pub struct Symbols {
    kernel: Kernel,
    programs: Programs,
}

impl Symbols {
    /// Reads every program in the sources once, which for the default image takes under a second.
    pub fn load(sources: &Sources) -> Self {
        Self { kernel: Kernel::load(&sources.kernel), programs: Programs::load(sources) }
    }

    /// Notes where code has been seen. That places other instructions of its pages, whose bytes were not at hand.
    pub fn learn(&mut self, seen: impl Iterator<Item = Code>) {
        self.programs.learn(seen);
    }

    /// Where an instruction is. Unknown code goes by the address of its page.
    pub fn of_code(&self, code: Code) -> Place {
        let found =
            if code.is_user { self.programs.place(code, code.pc) } else { self.kernel.place(code.pc) };
        found.unwrap_or_else(|| {
            let (file, offset) = (if code.is_user { "?" } else { kernel::NAME }, code.pc % PAGE_BYTES as u64);
            Place { file: file.into(), symbol: format!("{:#x}", code.pc - offset), offset }
        })
    }

    /// The static data in a page, if it is the kernel's, or that of the code which used it at `address`.
    pub fn of_data(&self, page: PageNumber, user: Code, address: Option<u64>) -> Option<Place> {
        let physical = page.address() + address.unwrap_or(0) % PAGE_BYTES as u64;
        self.kernel.place_physical(physical).or_else(|| self.programs.place(user, address?))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.offset {
            0 => write!(f, "{}  {}", self.file, self.symbol),
            offset => write!(f, "{}  {}+{offset:#x}", self.file, self.symbol),
        }
    }
}
