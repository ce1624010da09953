//! Nodes that are processes on this machine.
//!
//! A local node is an ordinary `spanvm node`, and its command line is all that it takes to start it again. The
//! client binds every port first, so that each node can be told of all the others, and hands a node its socket
//! as stdin, as inetd would.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity};
use spanvm_control::folder::{self, NodeFolder};
use spanvm_units::Member;

use crate::record::run::LocalSettings;
use crate::{Error, StateFolder};

/// A process that holds terabytes takes a while to die.
const DEATH_PATIENCE: Duration = Duration::from_secs(60);

/// The local nodes of one guest. Dropping this leaves them running.
pub(crate) struct LocalNodes {
    state: StateFolder,
    children: Vec<Child>,
}

impl LocalNodes {
    pub fn of(state: &StateFolder) -> Self {
        Self { state: state.clone(), children: Vec::new() }
    }

    /// Starts a guest's first nodes, and returns their addresses.
    pub fn start(&mut self, count: usize, settings: LocalSettings) -> Result<Vec<SocketAddr>, Error> {
        let (needed, available) = (count * settings.pin_cores.unwrap_or(0), usable_cores(None).len());
        if needed > available {
            return Err(Error::TooFewCores { needed, available });
        }
        self.start_in(&Vec::from_iter((0..count).map(|index| self.state.node(index))), settings)
    }

    /// The same, in these folders. They are pinned if there are cores enough.
    pub fn start_in(
        &mut self,
        folders: &[NodeFolder],
        settings: LocalSettings,
    ) -> Result<Vec<SocketAddr>, Error> {
        let (count, cores) = (folders.len(), usable_cores(None));
        let each = settings.pin_cores.filter(|each| count * each <= cores.len()).unwrap_or(0);
        let listeners = (0..count).map(|_| listen()).collect::<Result<Vec<_>, _>>()?;
        let addresses: Vec<_> = listeners.iter().map(|&(_, address)| address).collect();
        for (index, listener) in listeners.into_iter().enumerate() {
            self.spawn(&folders[index], listener, &addresses, settings, &cores[index * each..][..each])?;
        }
        Ok(addresses)
    }

    /// Starts one more node in a new folder. It is pinned if enough cores are free.
    pub fn add(
        &mut self,
        peers: &[SocketAddr],
        settings: LocalSettings,
    ) -> Result<(NodeFolder, SocketAddr), Error> {
        let pids = self.state.live_nodes().into_iter().map(|member| Pid::from_raw(member.pid as i32));
        let taken: Vec<_> = pids.flat_map(usable_cores).collect();
        let free: Vec<_> = usable_cores(None).into_iter().filter(|core| !taken.contains(core)).collect();
        let (folder, (listener, address)) = (self.new_folder()?, listen()?);
        let cores = free.get(..settings.pin_cores.unwrap_or(0)).unwrap_or_default();
        self.spawn(&folder, (listener, address), peers, settings, cores)?;
        Ok((folder, address))
    }

    /// Making the folder is what claims its number, so two commands at once get two folders.
    fn new_folder(&self) -> Result<NodeFolder, Error> {
        let mut index = self.state.nodes().len();
        loop {
            let folder = self.state.node(index);
            match DirBuilder::new().mode(0o700).create(&folder.0) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => index += 1,
                made => return made.map_err(Error::file("make", &folder.0)).map(|()| folder.clone()),
            }
        }
    }

    fn spawn(
        &mut self,
        folder: &NodeFolder,
        (listener, address): (TcpListener, SocketAddr),
        peers: &[SocketAddr],
        settings: LocalSettings,
        cores: &[usize],
    ) -> Result<(), Error> {
        folder::create_private(&folder.0).map_err(Error::file("make", &folder.0))?;
        let log = File::options().create(true).append(true).mode(0o600).open(folder.log());
        let mut command = Command::new(std::env::current_exe().map_err(Error::host("find this program"))?);
        command.args([
            "node",
            "--once",
            "--listen",
            &address.to_string(),
            "--peers",
            &comma_separated(peers),
        ]);
        command.args(["--node-memory", &settings.memory.to_string()]);
        if !settings.added_round_trip.is_zero() {
            command.args(["--add-round-trip", &settings.added_round_trip.as_micros().to_string()]);
        }
        command.arg("--keys").arg(self.state.keys()).arg("--state").arg(&folder.0);
        if !cores.is_empty() {
            command.args(["--cores", &comma_separated(cores)]);
        }
        command.stdin(OwnedFd::from(listener)).stdout(Stdio::null());
        command.stderr(log.map_err(Error::file("write", &folder.log()))?);
        self.children.push(command.spawn().map_err(Error::host("start a node"))?);
        Ok(())
    }

    /// Collects the nodes that this process started and that have exited. Says whether any are left.
    pub fn reap(&mut self) -> bool {
        self.children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        !self.children.is_empty()
    }

    /// Kills the nodes that this process started.
    pub fn kill_children(&mut self) {
        self.children.iter_mut().for_each(|child| drop(child.kill()));
    }

    /// Kills every node in the state folder, paused or not and whoever started it, and waits until they are gone.
    ///
    /// Nodes are built to be killed, and what they have written to their replicas stays.
    pub fn kill(&mut self) {
        self.kill_children();
        let deadline = Instant::now() + DEATH_PATIENCE;
        let mut dying = Vec::new();
        loop {
            let folders = self.state.list_nodes();
            for id in folders.iter().flatten().filter_map(NodeFolder::claimant) {
                let Some(pid) = Pid::from_raw(id as i32) else { continue };
                dying.extend(kill_process(pid, Signal::KILL).ok().map(|()| id));
            }
            let is_unlisted = folders.is_err_and(|error| error.kind() != io::ErrorKind::NotFound);
            dying.retain(|&pid| is_alive(pid));
            if !self.reap() && dying.is_empty() && !is_unlisted || Instant::now() > deadline {
                return;
            }
            std::thread::sleep(Duration::from_millis(2));
        }
    }
}

fn listen() -> Result<(TcpListener, SocketAddr), Error> {
    let bind = || {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.local_addr().map(|address| (listener, address))
    };
    bind().map_err(Error::host("listen on loopback"))
}

/// The cores that a process, or else this one, may run on.
fn usable_cores(pid: Option<Pid>) -> Vec<usize> {
    let set = sched_getaffinity(pid).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

/// Whether a local node's process is still there. Its id may be another's by now, so its address must be among the arguments.
pub(crate) fn has_process(node: &Member) -> bool {
    let arguments = fs::read_to_string(format!("/proc/{}/cmdline", node.pid));
    arguments.is_ok_and(|arguments| arguments.contains(&format!("\0--listen\0{}\0", node.address)))
}

/// A zombie has no program any more. Collecting it is up to its parent, which may not be us.
fn is_alive(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

fn comma_separated(items: &[impl ToString]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
}
