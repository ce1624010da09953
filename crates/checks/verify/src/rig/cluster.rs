//! The node processes of a run, each with a folder and a loopback address of its own.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, kill_process, prlimit, waitid};

use super::disk::Disk;
use super::switchboard::Switchboard;
use super::{Network, Process, Subject, files};
use crate::history::{Event, Member, Recorder, Status};
use crate::scenario::Shape;

pub(crate) const CLIENT_FOLDER: &str = "client";
const NODE_PORT: u16 = 7100;
/// Where a node listens if a switchboard has its usual port.
const BACK_PORT: u16 = 7101;
/// The last byte of the address of a node that is in no guest.
const IDLE_HOST: u8 = 200;
/// Below the ports that the kernel hands out, which on some hosts start at 16,384.
const FIRST_FORWARDED_PORT: u16 = 12_000;
const SUBNETS: u32 = 4096;

pub(crate) struct Cluster {
    processes: Vec<Option<Process>>,
    pub network: Network,
    /// A port of 127.0.0.1 that is this run's alone.
    pub forwarded_port: u16,
    /// One for each node if its disk is to be faulty, and otherwise none.
    disks: Vec<Disk>,
    switchboard: Option<Switchboard>,
    idle_node: Option<Process>,
    subnet: u16,
    addresses: Vec<SocketAddr>,
    listening: Vec<SocketAddr>,
    subject: Subject,
    shape: Shape,
    folder: PathBuf,
    recorder: Recorder,
    wipes: usize,
    _subnet_claim: TcpListener,
}

impl Cluster {
    pub fn start(subject: &Subject, shape: Shape, folder: &Path, recorder: &Recorder) -> Result<Self> {
        let (subnet, claim) = claim_subnet()?;
        let addresses: Vec<_> = (0..shape.nodes).map(|node| address(subnet, 10 + node as u8)).collect();
        let port = if shape.has_switchboard { BACK_PORT } else { NODE_PORT };
        let listening: Vec<_> = addresses.iter().map(|address| SocketAddr::new(address.ip(), port)).collect();
        succeed(subject.command("keygen", folder).arg("keys"))?;
        let mut cluster = Self {
            processes: addresses.iter().map(|_| None).collect(),
            network: Network::between(&listening)?,
            forwarded_port: FIRST_FORWARDED_PORT + subnet,
            disks: addresses
                .iter()
                .filter(|_| shape.has_faulty_disks)
                .map(|_| Disk::new())
                .collect::<Result<_>>()?,
            switchboard: shape
                .has_switchboard
                .then(|| Switchboard::before(&addresses, &listening))
                .transpose()?,
            idle_node: None,
            subnet,
            addresses,
            listening,
            subject: subject.clone(),
            shape,
            folder: folder.to_owned(),
            recorder: recorder.clone(),
            wipes: 0,
            _subnet_claim: claim,
        };
        cluster.idle_node = shape.has_switchboard.then(|| cluster.start_idle_node()).transpose()?;
        cluster.start_missing()?;
        Ok(cluster)
    }

    pub fn size(&self) -> usize {
        self.addresses.len()
    }

    pub fn is_listening(&self) -> bool {
        self.listening.iter().all(|address| TcpStream::connect(address).is_ok())
    }

    /// `spanvm VERB`, pointed at this cluster.
    pub fn command(&self, verb: &str) -> Command {
        let mut command = self.subject.command(verb, &self.folder);
        command.args(["--cluster", &self.address_list(), "--keys", "keys"]);
        command
    }

    /// `spanvm VERB`, pointed at the client's state folder.
    pub fn client_command(&self, verb: &str) -> Command {
        let mut command = self.subject.command(verb, &self.folder);
        command.args(["--state", CLIENT_FOLDER]);
        command
    }

    pub fn status(&self) -> Result<Status> {
        let status = self.unrecorded_status()?;
        self.recorder.record(Event::Status(status.clone()));
        Ok(status)
    }

    /// The same, but no judge sees it.
    pub fn unrecorded_status(&self) -> Result<Status> {
        Ok(serde_json::from_slice(&succeed(self.command("status").arg("--json"))?)?)
    }

    /// The node whose present process is this member.
    pub fn node_of(&self, member: &Member) -> Option<usize> {
        self.processes.iter().position(|process| process.as_ref().is_some_and(|it| it.0.id() == member.pid))
    }

    /// Starts every node that is not running, on whatever its folder holds.
    pub fn start_missing(&mut self) -> Result<()> {
        for node in 0..self.size() {
            if self.processes[node].is_none() {
                let mut command = self.node_command(node)?;
                let child = match self.disks.get(node) {
                    Some(disk) => disk.spawn(command),
                    None => command.spawn(),
                };
                self.processes[node] = Some(Process(child.context("cannot run setpriv")?));
                self.did(format!("start node{node} at {}", self.addresses[node]));
            }
        }
        Ok(())
    }

    fn node_command(&self, node: usize) -> Result<Command> {
        let log =
            File::options().create(true).append(true).open(self.folder.join(format!("node{node}.stderr")))?;
        let mut command = self.subject.command("node", &self.folder);
        command.args(["--listen", &self.listening[node].to_string(), "--peers", &self.address_list()]);
        if self.switchboard.is_some() {
            command.args(["--advertise", &self.addresses[node].to_string()]);
        }
        command.args(self.shape.round_trip_us.map(|time| format!("--add-round-trip={time}")));
        command.args([
            "--keys",
            "keys",
            "--state",
            &format!("node{node}"),
            "--node-memory",
            self.shape.node_memory,
        ]);
        for peer in (0..self.size()).filter(|&peer| peer != node) {
            command
                .args(["--route", &format!("{}={}", self.addresses[peer], self.network.proxy(node, peer))]);
        }
        command.envs(self.shape.is_spread.then_some(("SPANVM_NO_GATHER", "1")));
        command.envs(self.shape.cores.map(|cores| ("SPANVM_CORES", cores.to_string())));
        command.envs(self.shape.lines.map(|usage| ("SPANVM_LINES", usage)));
        command.envs(self.shape.without.map(|heuristics| ("SPANVM_WITHOUT", heuristics)));
        command.env("SPANVM_AUDIT", "1").stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    /// It has the cluster's keys, and knows of no peer.
    fn start_idle_node(&self) -> Result<Process> {
        let mut command = self.subject.command("node", &self.folder);
        command.args(["--listen", &address(self.subnet, IDLE_HOST).to_string()]);
        command.args(["--keys", "keys", "--state", "idle", "--node-memory", self.shape.node_memory]);
        Ok(Process(command.stderr(File::create(self.folder.join("idle.stderr"))?).spawn()?))
    }

    pub fn divert_clients_to_idle_node(&self) -> Result<()> {
        let idle = address(self.subnet, IDLE_HOST);
        TcpStream::connect(idle).context("the idle node does not listen")?;
        self.switchboard.as_ref().context("this shape has no switchboard")?.divert(Some(idle));
        Ok(())
    }

    pub fn kill_all(&mut self) -> Result<()> {
        self.kill(&(0..self.size()).collect::<Vec<_>>())
    }

    /// All are dead or dying before any is waited for.
    pub fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        self.did(format!("kill nodes {nodes:?}"));
        nodes
            .iter()
            .filter_map(|&node| self.pid(node).ok())
            .try_for_each(|pid| kill_process(pid, Signal::KILL))?;
        nodes.iter().for_each(|&node| self.processes[node] = None);
        Ok(())
    }

    /// Returns once they have stopped.
    pub fn pause(&self, nodes: &[usize]) -> Result<()> {
        self.did(format!("stop nodes {nodes:?}"));
        let pids = nodes.iter().map(|&node| self.pid(node)).collect::<Result<Vec<_>>>()?;
        pids.iter().try_for_each(|&pid| kill_process(pid, Signal::STOP))?;
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        Ok(pids.iter().try_for_each(|&pid| waitid(WaitId::Pid(pid), options).map(drop))?)
    }

    pub fn fill_disk(&self, node: usize) -> Result<()> {
        self.did(format!("fail every write of node{node} to a file"));
        self.limit_files(node, Some(0))
    }

    /// Holds every system call on `name` in the node's folder. An empty name is the whole folder.
    pub fn hang_disk(&self, node: usize, name: &str) -> Result<()> {
        self.did(format!("hang the disk under node{node}/{name}"));
        Ok(self
            .disks
            .get(node)
            .context("this shape's disks cannot hang")?
            .hang(&self.folder_of(node).join(name))?)
    }

    pub fn leave_room_on_every_disk(&self, bytes: u64) {
        assert!(!self.disks.is_empty(), "this shape's disks cannot fill");
        self.did(format!("leave room for {bytes} bytes on every node's disk"));
        self.disks.iter().for_each(|disk| disk.leave_room_for(bytes));
    }

    pub fn is_monitored(&self) -> bool {
        self.shape.is_monitored
    }

    pub fn damage_replica(&self, node: usize, is_chosen: impl Fn(&[u8]) -> bool) -> Result<()> {
        let blocks = files::damage(&files::named(&self.folder_of(node).join("disks"), ".img"), is_chosen)?;
        self.did(format!("damage {blocks} blocks of the replica of node{node}"));
        Ok(())
    }

    pub fn damage_spill_file(&self, node: usize) -> Result<()> {
        let pid = self.pid(node)?.as_raw_nonzero().get() as u32;
        let pages = files::damage(&files::nameless(pid, &self.folder_of(node))?, |_| true)?;
        self.did(format!("damage {pages} pages of the spill file of node{node}"));
        Ok(())
    }

    /// Whether any node is reading a file of this name, beyond so many bytes.
    pub fn is_reading(&self, name: &str, bytes: u64) -> bool {
        self.processes.iter().flatten().any(|process| files::position(process.0.id(), name) > Some(bytes))
    }

    /// Copies the node's folder, as it is at one moment, into the folder `backup`.
    pub fn back_up(&self, node: usize, backup: &str) -> Result<()> {
        self.pause(&[node])?;
        files::replace(&self.folder_of(node), &self.path(&format!("{backup}/node{node}")))?;
        Ok(kill_process(self.pid(node)?, Signal::CONT)?)
    }

    /// Wakes every node, gives it a working disk and working links, and starts those that are dead.
    pub fn heal(&mut self) -> Result<()> {
        self.network.heal();
        self.disks.iter().for_each(Disk::mend);
        self.switchboard.iter().for_each(|switchboard| switchboard.divert(None));
        for node in (0..self.size()).filter(|&node| self.processes[node].is_some()) {
            self.limit_files(node, None)?;
            kill_process(self.pid(node)?, Signal::CONT)?;
        }
        self.start_missing()
    }

    /// Takes a dead node's folder away. The audit still reads it.
    pub fn wipe(&mut self, node: usize) -> Result<()> {
        self.wipes += 1;
        let lost = format!("lost{}-node{node}", self.wipes);
        self.did(format!("move the folder of node{node} to {lost}"));
        Ok(fs::rename(self.folder.join(format!("node{node}")), self.folder.join(lost))?)
    }

    /// How the node's process ended, the first time that it is found to have.
    pub fn reap(&mut self, node: usize) -> Option<ExitStatus> {
        let status = self.processes[node].as_mut()?.0.try_wait().ok()??;
        self.processes[node] = None;
        Some(status)
    }

    /// Writes the guest's disk to `file` from the folders of nodes that are all dead.
    pub fn recover_disk(&self, file: &str) -> Result<()> {
        succeed(self.recovery_from_folders().args(["--to", file])).map(drop)
    }

    /// `spanvm recover-disk`, pointed at every node's folder.
    pub fn recovery_from_folders(&self) -> Command {
        let mut command = self.subject.command("recover-disk", &self.folder);
        command.args((0..self.size()).map(|node| format!("--from=node{node}")));
        command
    }

    /// A file or folder of this run.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    pub fn folder_of(&self, node: usize) -> PathBuf {
        self.path(&format!("node{node}"))
    }

    pub fn address(&self, node: usize) -> SocketAddr {
        self.addresses[node]
    }

    pub fn did(&self, what: String) {
        self.recorder.record(Event::Did(what));
    }

    fn limit_files(&self, node: usize, bytes: Option<u64>) -> Result<()> {
        prlimit(Some(self.pid(node)?), Resource::Fsize, Rlimit { current: bytes, maximum: None })?;
        Ok(())
    }

    fn pid(&self, node: usize) -> Result<Pid> {
        let process = self.processes[node].as_ref().with_context(|| format!("node{node} is not running"))?;
        Ok(Pid::from_child(&process.0))
    }

    fn address_list(&self) -> String {
        self.addresses.iter().map(SocketAddr::to_string).collect::<Vec<_>>().join(",")
    }
}

fn address(subnet: u16, host: u8) -> SocketAddr {
    let [high, low] = subnet.to_be_bytes();
    (Ipv4Addr::new(127, 64 + high, low, host), NODE_PORT).into()
}

/// Runs share a machine by each taking a /24 of loopback. Whoever listens on its last address has it.
fn claim_subnet() -> Result<(u16, TcpListener)> {
    let first = rand::random_range(0..SUBNETS);
    let mut subnets = (first..first + SUBNETS).map(|subnet| (subnet % SUBNETS) as u16);
    subnets
        .find_map(|subnet| Some((subnet, TcpListener::bind(address(subnet, 254)).ok()?)))
        .context("no free subnet")
}

/// Runs a command to its end, and returns its stdout.
pub(crate) fn succeed(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().context("cannot run setpriv")?;
    ensure!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr).trim());
    Ok(output.stdout)
}
