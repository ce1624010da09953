//! The state folder: all that one client leaves for the next.
//!
//! Only the holder of the folder's lock writes here, and only if no other user can.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, io};

use parking_lot::Mutex;
use spanvm_control::folder::{self, NodeFolder};
use spanvm_control::{Roster, key_file};
use spanvm_disk::RunId;
use spanvm_job::{if_present, resolve};

use crate::Error;
use crate::host::files::sync_tree;
use crate::host::trusted;
use crate::record::formats;
use crate::record::run::{Nodes, Run, Stage};

/// The name of an empty file that marks a folder whose removal has yet to be finished.
const REMOVED: &str = "removed";
/// How the name begins of the folder to which an earlier run has been moved.
const KEPT: &str = "kept-";
/// A run's record holds its command line, which Linux keeps far shorter than this.
const MOST_RUN_BYTES: usize = 64 << 20;

/// The folder of one guest.
#[derive(Clone, Debug)]
pub struct StateFolder {
    path: PathBuf,
    /// More addresses at which its cluster's nodes may be, and the folder with their keys.
    named_cluster: Option<(Vec<SocketAddr>, PathBuf)>,
    /// The run that this process has come for, and the device and inode that its folder had.
    own: Option<(RunId, Option<(u64, u64)>)>,
}

impl StateFolder {
    /// The folder that the user named, or else the only one that a run without `--state` has left.
    pub fn find(given: Option<&Path>) -> Result<Self, Error> {
        if let Some(path) = given {
            return Self::at(path);
        }
        let mut runs = Vec::new();
        for home in temporary_homes() {
            let entries = fs::read_dir(&home).and_then(Iterator::collect::<io::Result<Vec<_>>>);
            for entry in if_present(entries).map_err(Error::file("read", &home))?.into_iter().flatten() {
                let state = Self::new(entry.path());
                runs.extend(state.look_for_run()?.map(|run| (state, run)));
            }
        }
        let has_live = runs.iter().any(|(_, run)| run.stage != Stage::Ended);
        runs.retain(|(_, run)| if has_live { run.stage != Stage::Ended } else { run.is_kept() });
        let mut found = Vec::from_iter(runs.into_iter().map(|(state, _)| state));
        match found.len() {
            0 => Err(Error::NoUnnamedRun),
            1 => Ok(found.remove(0)),
            _ => Err(Error::WhichRun(found.into_iter().map(|state| state.path).collect())),
        }
    }

    /// Whether a run has been started in a folder.
    pub fn holds_a_run(path: &Path) -> bool {
        Self::at(path).is_ok_and(|state| state.run().is_ok())
    }

    /// Makes the folder that the user named, or else one for this run alone.
    pub(crate) fn create(given: Option<&Path>, run: RunId) -> Result<Self, Error> {
        let create = |path: &Path| {
            folder::create_private(path).map_err(Error::file("make the state folder", path))?;
            Self::at(path)
        };
        if let Some(path) = given {
            return create(path);
        }
        let create_in = |home: PathBuf| {
            folder::create_private(&home).map_err(Error::file("make the state folder", &home))?;
            create(&home.join(run.to_string()))
        };
        let mut attempts = temporary_homes().map(create_in);
        let first = attempts.next().ok_or(Error::NoHome)?;
        first.or_else(|error| attempts.next().unwrap_or(Err(error)))
    }

    fn at(path: &Path) -> Result<Self, Error> {
        Ok(Self::new(std::path::absolute(path).map_err(Error::file("use", path))?))
    }

    fn new(path: PathBuf) -> Self {
        Self { path, named_cluster: None, own: None }
    }

    /// From now on, any other run that is found under this name is an error, and so is a copy of this one.
    pub(crate) fn bind_to(&mut self, run: RunId) {
        self.own = Some((run, self.identity()));
    }

    fn identity(&self) -> Option<(u64, u64)> {
        fs::metadata(&self.path).ok().map(|it| (it.dev(), it.ino()))
    }

    /// The folder may have been renamed or removed, and another made in its place.
    pub(crate) fn check_own(&self) -> Result<(), Error> {
        match self.run() {
            Err(error @ Error::FolderTaken(_)) => Err(error),
            _ => Ok(()),
        }
    }

    /// Looks for the nodes at these addresses too, in case their folders have moved. A cluster with another key is ignored.
    pub fn also_at(self, addresses: Vec<SocketAddr>, keys: &Path) -> Result<Self, Error> {
        let keys = std::path::absolute(keys).map_err(Error::file("use", keys))?;
        let read = |folder: &Path| fs::read(spanvm_control::key_file(folder)).ok();
        let is_ours =
            |run: Run| !run.is_local() && read(&run.keys).is_none_or(|own| Some(own) == read(&keys));
        Ok(Self {
            named_cluster: self.run_if_any()?.is_some_and(is_ours).then_some((addresses, keys)),
            ..self
        })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Makes this process the guest's only client, until the lock is dropped.
    pub(crate) fn lock(&self) -> Result<folder::Lock, Error> {
        self.check_private()?;
        let lock = folder::lock(&self.lock_path()).map_err(Error::file("write in", &self.path))?;
        lock.ok_or_else(|| Error::ClientAttached(self.path.clone()))
    }

    /// Whoever can write here chooses the key, and which of the user's files are replaced.
    pub(crate) fn check_private(&self) -> Result<(), Error> {
        folder::check_private(&self.path).map_err(Error::file("trust", &self.path))
    }

    pub(crate) fn has_client(&self) -> bool {
        folder::is_locked(&self.lock_path())
    }

    fn lock_path(&self) -> PathBuf {
        self.path.join("client.lock")
    }

    pub(crate) fn run(&self) -> Result<Run, Error> {
        let path = self.path.join("run.json");
        let load = || {
            let Some(file) = trusted::open(&path, File::options().read(true))? else {
                fs::symlink_metadata(&path)?;
                return Err(rustix::io::Errno::ACCESS.into());
            };
            io::Result::Ok(formats::decode(&trusted::read(&file, MOST_RUN_BYTES)?)?)
        };
        let mut run: Run = load().map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Error::NoRun(self.path.clone()),
            _ => Error::file("read", &path)(error),
        })?;
        if self.own.is_some_and(|(own, folder)| {
            own != run.id || folder.zip(self.identity()).is_some_and(|(was, is)| was != is)
        }) {
            return Err(Error::FolderTaken(self.path.clone()));
        }
        if let (Nodes::Cluster(known), Some((named, keys))) = (&mut run.nodes, &self.named_cluster) {
            known.extend(Vec::from_iter(named.iter().filter(|address| !known.contains(address))));
            if !run.keys.exists() {
                run.keys.clone_from(keys);
            }
        }
        // The folder may have been moved, with the key in it.
        Ok(if run.is_local() { Run { keys: self.keys(), ..run } } else { run })
    }

    pub(crate) fn run_if_any(&self) -> Result<Option<Run>, Error> {
        self.run().map(Some).or_else(|error| if let Error::NoRun(_) = error { Ok(None) } else { Err(error) })
    }

    /// For a path that may be anything. Only a fault in reading it is an error.
    pub(crate) fn look_for_run(&self) -> Result<Option<Run>, Error> {
        let path = self.path.join("run.json");
        let read = |file: Option<File>| file.map(|file| trusted::read(&file, MOST_RUN_BYTES)).transpose();
        let bytes = trusted::open(&path, File::options().read(true))
            .and_then(read)
            .map_err(Error::file("read", &path))?;
        Ok(bytes.and_then(|bytes| formats::decode(&bytes).ok()))
    }

    /// Where the record of a local run was last saved, by the path of the keys in it.
    pub(crate) fn original(&self) -> Option<Self> {
        Some(Self::new(self.look_for_run().ok()??.keys.parent()?.to_owned()))
    }

    pub(crate) fn save_run(&self, run: &Run) -> Result<(), Error> {
        let path = self.path.join("run.json");
        folder::save_json_durably(&path, run).map_err(Error::file("write", &path))
    }

    /// The folder may have been removed since the record was read, and may now hold another run.
    pub(crate) fn replace_run(&self, run: &Run) -> Result<(), Error> {
        if self.run()?.id == run.id { self.save_run(run) } else { Err(Error::FolderTaken(self.path.clone())) }
    }

    /// Refuses a folder for the guest's files that is this one, or is in one of its parts.
    pub(crate) fn check_apart_from(&self, folder: &Path) -> Result<(), Error> {
        let own = fs::canonicalize(&self.path).map_err(Error::file("use", &self.path))?;
        let is_part = |name: &str| {
            ["streams", "keys"].contains(&name)
                || name.strip_prefix(KEPT).is_some_and(|id| id.parse::<RunId>().is_ok())
                || name.strip_prefix("node").is_some_and(|n| n.parse::<usize>().is_ok())
        };
        match resolve(folder)
            .map_err(Error::file("use", folder))?
            .strip_prefix(own)
            .map(|rest| rest.iter().next())
        {
            Ok(first) if first.is_none_or(|name| is_part(&name.to_string_lossy())) => {
                Err(Error::InStateFolder(folder.to_owned()))
            }
            _ => Ok(()),
        }
    }

    /// The newest view that a client has seen. It is empty before the first.
    pub(crate) fn roster(&self) -> Roster {
        folder::load_json(&self.path.join("view.json")).unwrap_or_default()
    }

    pub(crate) fn save_roster(&self, roster: &Roster) -> Result<(), Error> {
        self.save_roster_if(roster, || true)
    }

    /// Saves a view only if it is newer than the folder's.
    pub(crate) fn advance_roster(&self, roster: &Roster) -> Result<(), Error> {
        self.save_roster_if(roster, || roster.view > self.roster().view)
    }

    fn save_roster_if(&self, roster: &Roster, is_wanted: impl FnOnce() -> bool) -> Result<(), Error> {
        // The follower and the driver both save a view that comes as the guest ends, and the file has one draft.
        static SAVING: Mutex<()> = Mutex::new(());
        let (path, _turn) = (self.path.join("view.json"), SAVING.lock());
        if !is_wanted() {
            return Ok(());
        }
        folder::save_json_durably(&path, roster).map_err(Error::file("write", &path))
    }

    /// Everywhere that a member may be, the likeliest to run the devices first. It may name one twice.
    pub(crate) fn addresses(&self, run: &Run) -> Vec<SocketAddr> {
        let roster = self.roster();
        let members = roster.member(roster.devices).into_iter().chain(roster.members());
        let others = match &run.nodes {
            Nodes::Cluster(addresses) => addresses.clone(),
            Nodes::Local { .. } => self.live_nodes().iter().map(|member| member.address).collect(),
        };
        members.map(|member| member.address).chain(others).collect()
    }

    pub(crate) fn node(&self, index: usize) -> NodeFolder {
        NodeFolder(self.path.join(format!("node{index}")))
    }

    /// The folder of every local node that there has been.
    pub(crate) fn nodes(&self) -> Vec<NodeFolder> {
        self.list_nodes().unwrap_or_default()
    }

    /// Like [`StateFolder::nodes`], and an error rather than a list that may lack one.
    pub(crate) fn list_nodes(&self) -> io::Result<Vec<NodeFolder>> {
        let entries = fs::read_dir(&self.path)?.collect::<io::Result<Vec<_>>>()?;
        let names = entries.iter().map(fs::DirEntry::file_name);
        let indices = names.filter_map(|name| name.to_str()?.strip_prefix("node")?.parse().ok());
        let folder =
            |node: NodeFolder| Ok(if_present(fs::metadata(&node.0))?.filter(|it| it.is_dir()).map(|_| node));
        indices.filter_map(|index| folder(self.node(index)).transpose()).collect()
    }

    /// Like [`StateFolder::live_nodes`], and an error rather than a list that may lack one.
    pub(crate) fn census(&self) -> io::Result<Vec<spanvm_membership::Member>> {
        self.list_nodes()?.iter().filter_map(|node| node.live_member().transpose()).collect()
    }

    /// The local nodes whose processes exist.
    pub(crate) fn live_nodes(&self) -> Vec<spanvm_membership::Member> {
        self.nodes().iter().filter_map(|node| node.live_member().ok()?).collect()
    }

    pub(crate) fn keys(&self) -> PathBuf {
        self.path.join("keys")
    }

    pub(crate) fn streams(&self) -> PathBuf {
        self.path.join("streams")
    }

    pub(crate) fn job(&self) -> PathBuf {
        self.streams().join("job")
    }

    /// Where the outlet of `stdout` or `stderr` keeps its record.
    pub(crate) fn outlet_record(&self, name: &str) -> PathBuf {
        self.streams().join(format!("{name}.offset"))
    }

    pub(crate) fn sync_streams(&self) -> Result<(), Error> {
        let sync = |path: &PathBuf| sync_tree(path).map_err(Error::file("sync", path));
        [self.streams(), self.console_log()].iter().try_for_each(sync)
    }

    /// Where a copy of the disks goes that has been [rescued](crate::recovery::rescue).
    pub(crate) fn rescued(&self) -> PathBuf {
        self.streams().join("rescued")
    }

    /// What a guest with no job is sent, if anything.
    pub(crate) fn setup(&self) -> PathBuf {
        self.streams().join("setup")
    }

    pub(crate) fn console_log(&self) -> PathBuf {
        self.path.join("console.log")
    }

    pub(crate) fn event_log(&self) -> PathBuf {
        self.path.join("events.jsonl")
    }

    /// Removes a folder that the user did not name, and what is left of those that were removed before.
    pub(crate) fn remove(&self) -> Result<(), Error> {
        let others = temporary_homes().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path());
        others.filter(|other| other.join(REMOVED).exists()).for_each(|other| _ = remove_or_mark(&other));
        remove_or_mark(&self.path).map_err(Error::file("remove", &self.path))
    }

    /// Moves an earlier run to a folder of its own in this one, which `rm` removes. After a kill, this can be done again.
    pub(crate) fn set_aside(&self, earlier: &Run) -> Result<Self, Error> {
        let kept = Self::create(Some(&self.path.join(format!("{KEPT}{}", earlier.id))), earlier.id)?;
        let (mut parts, mut to_sync) = (vec![self.streams()], vec![self.path.clone()]);
        let logs: &[_] = if earlier.detached { &["stdout.log", "stderr.log"] } else { &[] };
        parts.extend(
            logs.iter()
                .chain(&["console.log", "view.json", "events.jsonl", "events.jsonl.1"])
                .map(|it| self.path.join(it)),
        );
        let there =
            |path: &Path| kept.path.join(path.strip_prefix(&self.path).expect("it is a part of the folder"));
        let mut carry_over = || {
            if earlier.is_local() {
                for node in self.list_nodes()? {
                    folder::create_private(&there(&node.0))?;
                    parts.extend(node.own_entries()?);
                    to_sync.push(node.0);
                }
                // The next run uses the key too.
                let key = key_file(&self.keys());
                folder::create_private(&kept.keys())?;
                if if_present(fs::copy(&key, there(&key)))?.is_some() {
                    to_sync.extend([key, self.keys()]);
                }
            }
            parts.iter().try_for_each(|part| if_present(fs::rename(part, there(part))).map(drop))?;
            to_sync.iter().try_for_each(|path| File::open(there(path))?.sync_all())
        };
        carry_over().map_err(Error::file("move the last run to", &kept.path))?;
        let keys = if earlier.is_local() { kept.keys() } else { earlier.keys.clone() };
        kept.save_run(&Run { keys, temporary: true, ..earlier.clone() }).map(|()| kept)
    }

    /// Removes what an earlier run left, and nothing else: the folder may hold the user's own files too.
    pub(crate) fn clear(&self, earlier: &Run) -> Result<(), Error> {
        let removed = |path: &Path, outcome: io::Result<()>| match outcome {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(Error::file("remove", path)(error)),
            _ => Ok(()),
        };
        let nodes = self.list_nodes().map_err(Error::file("read", &self.path))?;
        for node in nodes.iter().filter(|_| earlier.is_local()) {
            removed(&node.0, node.clear())?;
        }
        removed(&self.streams(), fs::remove_dir_all(self.streams()))?;
        let logs: &[_] = if earlier.detached { &["stdout.log", "stderr.log"] } else { &[] };
        for path in logs
            .iter()
            .chain(&["console.log", "view.json", "events.jsonl.1", "run.json"])
            .map(|name| self.path.join(name))
        {
            removed(&path, fs::remove_file(&path))?;
        }
        Ok(())
    }
}

/// NFS only hides a file that is open, so its folder cannot go until this process has ended.
fn remove_or_mark(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error)
            if matches!(error.kind(), io::ErrorKind::DirectoryNotEmpty | io::ErrorKind::ResourceBusy) =>
        {
            File::create(folder.join(REMOVED))?;
            if_present(fs::remove_file(folder.join("run.json"))).map(drop)
        }
        outcome => outcome,
    }
}

/// `$XDG_STATE_HOME`, or its default.
pub(crate) fn state_home() -> Option<PathBuf> {
    let given = env::var_os("XDG_STATE_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
    given.or_else(|| Some(env::home_dir()?.join(".local/state")))
}

/// Where folders go that the user did not name. A replica should outlive a reboot, so `/tmp` comes last.
pub(crate) fn temporary_homes() -> impl Iterator<Item = PathBuf> {
    let user = rustix::process::getuid().as_raw();
    // Whoever made that folder first could put a run of their own in it.
    let is_anothers = |path: &PathBuf| fs::symlink_metadata(path).is_ok_and(|folder| folder.uid() != user);
    let fallback = Some(env::temp_dir().join(format!("spanvm-{user}"))).filter(|path| !is_anothers(path));
    state_home().map(|home| home.join("spanvm")).into_iter().chain(fallback)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_threads_may_save_a_view_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let state = StateFolder::new(folder.path().into());
        let save = || (0..50).for_each(|_| state.save_roster(&Roster::default()).unwrap());
        std::thread::scope(|scope| {
            scope.spawn(save);
            save();
        });
    }
}
