//! What the guest has been given, so that it can go on with a file whose version has changed.
//!
//! A node stands for the version that it was numbered after. It may come to stand for another in two ways, and in neither
//! does an open file see a mixture. The other has the same bytes in every block that the guest was ever given, or the
//! node is a share by itself, which the guest cannot look up anew, and nobody has it open.
//!
//! Both rest on a *whole* ledger: one that has every entry since the guest mounted the shares. An entry is written before
//! its reply leaves, but is not synced. So the file is believed only if its last writer sealed it, or ran in this boot of
//! this machine. A copy from a backup passes that test, so the guest's requests are counted too, and a gap among them shows
//! that another ledger has been in use. Without a whole ledger, a node stands for its own version and no other.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::version::{Version, digest, vary};

/// The unit of a digest.
pub(crate) const BLOCK_BYTES: u64 = 1 << 20;
/// The guest chooses how many handles and refused threads there are.
const MOST_ENTRIES: usize = 1 << 16;
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Serialize, Deserialize)]
pub(crate) enum Entry {
    /// A server has started, in this boot of its machine.
    Began(Option<String>),
    /// It has ended, and all of the above is on disk.
    Sealed,
    /// The guest has mounted the shares, and so has nothing of them.
    Mounted,
    /// A node is opened for the first time, or has been found to equal another version.
    StandsFor {
        node: u64,
        version: Version,
    },
    /// A node that nobody has open starts afresh with another version.
    Replaced {
        node: u64,
        version: Version,
    },
    Served {
        node: u64,
        block: u64,
        digest: u64,
    },
    /// Only for a file that is a share by itself.
    Opened {
        handle: u64,
        node: u64,
    },
    /// The request that opened it has been undone.
    Closed {
        handle: u64,
    },
    Refused {
        thread: u32,
        refusal: Option<Refusal>,
    },
    /// The guest has had answers that this ledger knows nothing of.
    Missed,
    /// The guest has closed a handle, in a request that a rollback may undo. Here and in a jump, a request goes by the board's id.
    Released {
        handle: u64,
        request: u64,
    },
    /// A row of requests has ended before `from`, and the next begins at `to`. That one and all after it may have been undone.
    /// Any that are skipped stand, since the guest has their answers.
    Jumped {
        from: u64,
        to: u64,
    },
    /// A node stands for a folder, at the path whose first node was `first`.
    Folder {
        first: u64,
        folder: Folder,
    },
    /// What the guest has last been told of a name.
    Shown {
        name: Name,
        shown: Option<Shown>,
    },
    /// A node's file still had the bytes that were served. Once it is settled, any change will move its times.
    Checked {
        node: u64,
        identity: u64,
        is_settled: bool,
    },
    /// A file has changed, and kept the version that had this number.
    Outdated {
        number: u64,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Folder {
    pub node: u64,
    pub identity: u64,
    /// The node of the folder that it lay in.
    pub parent: u64,
}

/// The digests of a folder's path, and of a name in it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Name(u64, u64);

impl Name {
    pub fn of(path: &Path) -> Self {
        Self(path.parent().map_or(0, digest), path.file_name().map_or(0, |name| digest(name.as_ref())))
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Shown {
    pub node: u64,
    pub likeness: u64,
}

/// A handle's file.
#[derive(Clone, Copy)]
struct Opening {
    node: u64,
    generation: u64,
}

/// A thread of the guest's has been told that a node is stale, and has not got round that yet.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Refusal {
    pub request: u64,
    pub path_digest: u64,
}

impl Refusal {
    /// Stands for the request once the thread has since been told that path's attributes. Linux gives no request this number.
    pub const INSPECTED: u64 = 0;
}

pub(crate) struct Given {
    pub version: Version,
    /// By block.
    pub digests: BTreeMap<u64, u64>,
    /// How often it has been replaced. The guest may have cached the bytes of an earlier generation.
    pub generation: u64,
    /// As of its last [check](Entry::Checked).
    pub identity: Option<u64>,
    pub is_settled: bool,
}

#[derive(Default)]
struct Contents {
    is_whole: bool,
    given: HashMap<u64, Given>,
    /// By a path's first node: all its folders, the latest last.
    folders: HashMap<u64, Vec<Folder>>,
    shown: BTreeMap<Name, Shown>,
    outdated: HashSet<u64>,
    handles: HashMap<u64, Opening>,
    /// The latest handles that were closed, by the request that did so.
    released: BTreeMap<u64, (u64, Opening)>,
    /// The same for handles that count as open again, although an earlier request may only have been repeated.
    reopened: BTreeMap<u64, u64>,
    refusals: BTreeMap<u32, Refusal>,
}

pub(crate) struct Ledger {
    contents: Contents,
    path: PathBuf,
    /// `None` once it has been removed, for want of room.
    file: Option<File>,
    is_sealed: bool,
    /// One more than the highest id of a request. It has a file of its own, where it is written over.
    requests: u64,
    requests_file: File,
}

impl Ledger {
    pub fn open(path: &Path) -> io::Result<Self> {
        let (mut file, mut bytes) =
            (File::options().read(true).append(true).create(true).open(path)?, Vec::new());
        file.read_to_end(&mut bytes)?;
        let boot = fs::read_to_string(BOOT_ID).ok();
        let contents = Contents::replay(&bytes, boot.as_deref());
        if contents.is_none() {
            file.set_len(0)?;
        }
        let contents = contents.unwrap_or_default();
        let (mut options, mut count) = (File::options(), Vec::new());
        let mut requests_file =
            options.read(true).write(true).create(true).open(path.with_extension("count"))?;
        requests_file.read_to_end(&mut count)?;
        let (path, requests) = (path.to_owned(), crate::word(&count, 0));
        let mut ledger = Self { contents, path, file: Some(file), is_sealed: false, requests, requests_file };
        ledger.record(Entry::Began(boot))?;
        // Otherwise a loss of power could leave the last server's seal at the end.
        ledger.file.iter().try_for_each(File::sync_data)?;
        Ok(ledger)
    }

    /// If either write fails, the file keeps a count that is too low, and the next server finds the gap too.
    pub fn count_request(&mut self, id: u64, seen_from: u64) {
        if seen_from > self.requests && self.record(Entry::Missed).is_err() {
            self.contents.is_whole = false;
        } else if id >= self.requests {
            self.requests = id.saturating_add(1);
            let _ = self.requests_file.write_all_at(&self.requests.to_le_bytes(), 0);
        }
    }

    pub fn given(&self, node: u64) -> Option<&Given> {
        self.contents.given.get(&node)
    }

    /// The number of the version that a node stands for.
    pub fn number(&self, node: u64) -> u64 {
        self.given(node).map_or(node, |given| given.version.number)
    }

    /// The number that a version has now.
    pub fn successor(&self, mut number: u64) -> u64 {
        while self.contents.outdated.contains(&number) {
            number = vary(number, 0);
        }
        number
    }

    pub fn shown(&self, name: Name) -> Option<Shown> {
        self.contents.shown.get(&name).copied()
    }

    pub fn note_absence(&mut self, name: Name) -> io::Result<()> {
        self.shown(name).map_or(Ok(()), |_| self.record(Entry::Shown { name, shown: None }))
    }

    /// The guest is about to be told that a folder has only these names.
    pub fn keep_only(&mut self, folder: &Path, names: &[OsString]) -> io::Result<()> {
        let (folder, present) =
            (digest(folder), HashSet::<_>::from_iter(names.iter().map(|it| digest(it.as_ref()))));
        let known =
            self.contents.shown.range(Name(folder, 0)..=Name(folder, u64::MAX)).map(|(&name, _)| name);
        Vec::from_iter(known.filter(|name| !present.contains(&name.1)))
            .into_iter()
            .try_for_each(|it| self.note_absence(it))
    }

    pub fn folders(&self, first: u64) -> &[Folder] {
        self.contents.folders.get(&first).map_or(&[], Vec::as_slice)
    }

    pub fn generation(&self, node: u64) -> u64 {
        self.given(node).map_or(0, |given| given.generation)
    }

    pub fn is_whole(&self) -> bool {
        self.contents.is_whole
    }

    pub fn may_be_open(&self, node: u64) -> bool {
        !self.is_whole() || self.contents.handles.values().any(|open| open.node == node)
    }

    /// Whether a rollback has brought back a handle from before the node moved on, and before this request.
    pub fn has_outdated_handle(&self, node: u64, request: u64) -> bool {
        let mut earlier =
            self.contents.handles.iter().filter(|&(&handle, open)| handle < request && open.node == node);
        earlier.any(|(_, open)| open.generation != self.generation(node))
    }

    pub fn jump(&mut self, from: u64, to: u64) -> io::Result<()> {
        let matters =
            self.contents.released.range(to..).next().is_some() || !self.contents.reopened.is_empty();
        if matters { self.record(Entry::Jumped { from, to }) } else { Ok(()) }
    }

    pub fn release(&mut self, handle: u64, request: u64) -> io::Result<()> {
        let is_open = self.contents.handles.contains_key(&handle);
        if is_open { self.record(Entry::Released { handle, request }) } else { Ok(()) }
    }

    pub fn refusal(&self, thread: u32) -> Option<Refusal> {
        self.contents.refusals.get(&thread).copied()
    }

    pub fn close(&mut self, handle: u64) -> io::Result<()> {
        if self.contents.handles.contains_key(&handle) {
            self.record(Entry::Closed { handle })
        } else {
            Ok(())
        }
    }

    /// After an error, the reply that needed the entry must not leave. A file that lacks an entry is removed.
    pub fn record(&mut self, entry: Entry) -> io::Result<()> {
        if self.is_sealed {
            return Err(io::Error::other("its client is ending"));
        }
        let bytes = postcard::to_stdvec(&entry).expect("a vector takes everything");
        if self.file.as_mut().is_some_and(|file| file.write_all(&bytes).is_err()) {
            fs::remove_file(&self.path)?;
            self.file = None;
        }
        self.contents.apply(entry);
        Ok(())
    }

    pub fn seal(&mut self) -> io::Result<()> {
        self.file.iter().chain([&self.requests_file]).try_for_each(File::sync_data)?;
        self.record(Entry::Sealed)?;
        self.is_sealed = true;
        self.file.iter().try_for_each(File::sync_data)
    }
}

impl Contents {
    /// `None` if entries may have been lost.
    fn replay(mut bytes: &[u8], boot: Option<&str>) -> Option<Self> {
        let (mut contents, mut is_complete) = (Self::default(), false);
        while !bytes.is_empty() {
            let entry;
            (entry, bytes) = postcard::take_from_bytes(bytes).ok()?;
            match &entry {
                Entry::Began(then) => is_complete = boot.is_some() && then.as_deref() == boot,
                Entry::Sealed => is_complete = true,
                _ => {}
            }
            contents.apply(entry);
        }
        is_complete.then_some(contents)
    }

    fn apply(&mut self, entry: Entry) {
        let afresh = |version, generation| Given {
            version,
            digests: BTreeMap::new(),
            generation,
            identity: None,
            is_settled: false,
        };
        match entry {
            Entry::Began(_) | Entry::Sealed => {}
            Entry::Mounted => self.is_whole = true,
            Entry::Missed => self.is_whole = false,
            Entry::StandsFor { node, version } => {
                let given = self.given.entry(node).or_insert(afresh(version, 0));
                (given.version, given.is_settled) = (version, false);
            }
            Entry::Shown { name, shown: Some(shown) } => _ = self.shown.insert(name, shown),
            Entry::Shown { name, shown: None } => _ = self.shown.remove(&name),
            Entry::Folder { first, folder } => {
                let known = self.folders.entry(first).or_default();
                known.retain(|it| it.node != folder.node);
                known.push(folder);
            }
            Entry::Checked { node, identity, is_settled } => {
                self.given
                    .entry(node)
                    .and_modify(|it| (it.identity, it.is_settled) = (Some(identity), is_settled));
            }
            Entry::Outdated { number } => _ = self.outdated.insert(number),
            Entry::Replaced { node, version } => {
                let generation = self.given.get(&node).map_or(0, |given| given.generation);
                self.given.insert(node, afresh(version, generation + 1));
            }
            Entry::Served { node, block, digest } => {
                self.given.entry(node).and_modify(|given| _ = given.digests.insert(block, digest));
            }
            Entry::Opened { .. } if self.handles.len() >= MOST_ENTRIES => self.is_whole = false,
            Entry::Opened { handle, node } => {
                let generation = self.given.get(&node).map_or(0, |given| given.generation);
                self.handles.insert(handle, Opening { node, generation });
            }
            Entry::Released { handle, request } => {
                if self.released.len() >= MOST_ENTRIES {
                    self.released.pop_first();
                }
                self.released.extend(self.handles.remove(&handle).map(|open| (request, (handle, open))));
            }
            Entry::Jumped { from, to } => {
                let mut skipped = self.reopened.split_off(&from);
                self.reopened = skipped.split_off(&to);
                skipped
                    .into_iter()
                    .for_each(|(request, handle)| self.apply(Entry::Released { handle, request }));
                for (request, (handle, open)) in self.released.split_off(&to) {
                    self.handles.insert(handle, open);
                    self.reopened.insert(request, handle);
                }
            }
            Entry::Closed { handle } => _ = self.handles.remove(&handle),
            Entry::Refused { thread, refusal: None } => _ = self.refusals.remove(&thread),
            Entry::Refused { thread, refusal: Some(refusal) } => {
                if self.refusals.len() >= MOST_ENTRIES {
                    self.refusals.pop_first();
                }
                self.refusals.insert(thread, refusal);
            }
        }
    }
}
