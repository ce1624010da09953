//! The command line. The comments here are its help.

use std::ffi::{OsStr, OsString};
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::builder::{OsStringValueParser, TypedValueParser};
use clap::{Args, Parser, Subcommand, value_parser};
use spanvm_client::{MachineOptions, NodeName, NodeOptions, RunId, RunOptions, Size};
use spanvm_forward::{Forward, Reach};

use crate::image::Image;
use crate::plan::Plan;
use crate::{examples, version};

/// Runs one unmodified RISC-V guest across many servers.
#[derive(Parser)]
#[command(name = "spanvm", version = version::LINE.as_str(), after_help = examples::PROGRAM)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
    /// A cluster file, which gives the flags that the command line does not
    #[arg(long, value_name = "FILE", global = true)]
    pub config: Option<PathBuf>,
    /// The cluster file and the paths in it, which later commands rely on.
    #[arg(skip)]
    pub reserved: Vec<PathBuf>,
}

#[derive(Subcommand)]
pub enum Command {
    /// Start a guest, and run a command in it or become its console
    #[command(after_help = examples::RUN)]
    Run(Box<Run>),
    /// Pick up a guest whose client was killed or detached
    #[command(after_help = examples::ATTACH)]
    Attach {
        #[command(flatten)]
        state: State,
        /// If a shared file cannot be read, give the job the error instead of waiting for it to be mended
        #[arg(long)]
        pass_read_errors: bool,
        /// If the job's input is unfinished, let all of this stdin be the rest, although it is not the same pipe or file
        #[arg(long)]
        new_stdin: bool,
        /// Be the client that `run --detach` leaves behind
        #[arg(long, hide = true)]
        in_background: bool,
    },
    /// Run another command, or a shell, in a running guest
    #[command(after_help = examples::EXEC)]
    Exec {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
        #[command(flatten)]
        environment: Environment,
        /// Give COMMAND a terminal, as a shell gets by itself
        #[arg(short, long)]
        tty: bool,
        /// What to run [default: a shell]
        #[arg(last = true)]
        command: Vec<OsString>,
    },
    /// Print what a detached job has printed
    #[command(after_help = examples::LOGS)]
    Logs {
        #[command(flatten)]
        state: State,
        /// Go on until the job ends
        #[arg(short, long)]
        follow: bool,
        /// Print the guest's console instead
        #[arg(long)]
        console: bool,
    },
    /// List this user's runs
    #[command(after_help = examples::LIST)]
    List {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Say what the guest is doing, and on which nodes
    #[command(after_help = examples::STATUS)]
    Status {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Show the nodes, the vCPUs' time and the hottest pages, live; q leaves
    #[command(after_help = examples::TOP)]
    Top {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Serve the guest's metrics to Prometheus
    #[command(after_help = examples::METRICS)]
    Metrics {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
        /// Where to listen. Callers need no key
        #[arg(long, value_name = "ADDR", value_parser = address, default_value = "127.0.0.1:9464")]
        address: SocketAddr,
        /// Print them once, and do not listen
        #[arg(long)]
        print: bool,
    },
    /// Say where the vCPUs' time goes, and which instructions and pages make them wait
    #[command(after_help = examples::PROFILE)]
    Profile {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
        /// The image that gives addresses their names [default: the one that the state folder names]
        #[arg(long, value_name = "DIR")]
        image: Option<PathBuf>,
        /// How long to watch, unless the guest ends first
        #[arg(long, value_name = "N", default_value_t = 10, value_parser = value_parser!(u32).range(1..))]
        seconds: u32,
        /// How many functions, instructions and pages to list
        #[arg(long, value_name = "N", default_value_t = 20)]
        rows: usize,
        /// Draw a flame graph in this SVG file too
        #[arg(long, value_name = "FILE")]
        flame_graph: Option<PathBuf>,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Work out whether a guest fits some servers, and what the loss of one would do
    #[command(after_help = examples::PLAN)]
    Plan(Plan),
    /// Fetch files from a running guest, or from the disk that is kept of one
    #[command(after_help = examples::CP)]
    Cp {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
        /// A node's folder to read, in place of --state; name every one that is left
        #[arg(long, value_name = "DIR", conflicts_with = "state")]
        from: Vec<PathBuf>,
        /// Which run's disk, if those folders hold several
        #[arg(long, value_name = "ID", requires = "from")]
        run: Option<RunId>,
        /// Read a copy of the disk that is not proven to be the newest. DIR must be new or empty
        #[arg(long)]
        stale: bool,
        /// Read the disk of a guest that has ended even if some of its blocks are damaged in every replica
        #[arg(long)]
        unchecked: bool,
        /// A file, or a folder whose contents are wanted. A relative path starts at /job
        #[arg(value_name = "GUEST_PATH")]
        path: PathBuf,
        /// The folder to put them in
        #[arg(value_name = "DIR")]
        folder: PathBuf,
    },
    /// End a guest as SIGTERM would, with its results fetched and its disk written back
    #[command(after_help = examples::STOP)]
    Stop {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
        /// Cut the power, and do not tell the command
        #[arg(long)]
        force: bool,
    },
    /// Save the guest in its nodes' folders, and stop them; its client exits with 75
    #[command(after_help = examples::SUSPEND)]
    Suspend {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Go on with a suspended guest, and be its client
    #[command(after_help = examples::RESUME)]
    Resume {
        #[command(flatten)]
        state: State,
        /// If the job's input is unfinished, let all of this stdin be the rest, although it is not the same pipe or file
        #[arg(long)]
        new_stdin: bool,
        /// Go on from a state folder that has been copied to this machine, on your word that it is no backup
        #[arg(long)]
        moved: bool,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Make an image for `run --image`
    #[command(subcommand, after_help = examples::IMAGE)]
    Image(Image),
    /// Free what is kept of a run that has ended
    #[command(after_help = examples::RM)]
    Rm {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
        /// Give up a --disk that has not been written back, and any replica that cannot be reached
        #[arg(long)]
        force: bool,
    },
    /// Start one more node on this machine, which joins the guest
    #[command(after_help = examples::ADD_NODE)]
    AddNode {
        #[command(flatten)]
        state: State,
        /// The most that it holds for the guest [default: as the others]
        #[arg(long, value_name = "SIZE")]
        node_memory: Option<Size>,
    },
    /// Give a running guest more memory or vCPUs, up to its --max-memory and --max-cpus
    #[command(after_help = examples::RESIZE)]
    Resize {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
        /// The RAM that it is to have in all
        #[arg(long, value_name = "SIZE", required_unless_present = "cpus")]
        memory: Option<Size>,
        /// The vCPUs that it is to have in all
        #[arg(long, value_name = "C")]
        cpus: Option<u16>,
    },
    /// Take a node out, with no rollback
    #[command(after_help = examples::DRAIN)]
    Drain {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
        /// Its id or its address
        node: NodeName,
    },
    /// Say that silent nodes are gone for good, so that the rest go on
    #[command(after_help = examples::EVICT)]
    Evict {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
        /// The id or the address of each
        #[arg(required = true, value_name = "NODE")]
        nodes: Vec<NodeName>,
    },
    /// Write the guest's --disk to a file from its replicas
    #[command(after_help = examples::RECOVER_DISK)]
    RecoverDisk {
        #[command(flatten)]
        state: State,
        #[command(flatten)]
        cluster: Cluster,
        /// A node's folder to read, in place of --state; name every one that is left
        #[arg(long, value_name = "DIR", requires = "to", conflicts_with = "state")]
        from: Vec<PathBuf>,
        /// Which run's disk, if those folders hold several
        #[arg(long, value_name = "ID", requires = "from")]
        run: Option<RunId>,
        /// Take a copy that is not proven to be the newest. --to must name a new file
        #[arg(long, requires = "to")]
        stale: bool,
        /// The file to write [default: the run's --disk]
        #[arg(long, value_name = "FILE")]
        to: Option<PathBuf>,
        /// Take blocks that are damaged in every replica as they are
        #[arg(long, requires = "to")]
        unchecked: bool,
    },
    /// Make a new cluster's file and keys
    #[command(after_help = examples::INIT)]
    Init {
        /// The folder to put them in
        #[arg(value_name = "DIR")]
        folder: PathBuf,
        /// Where each node will listen
        #[arg(long, value_name = "ADDR,…", value_delimiter = ',', value_parser = address, required = true)]
        cluster: Vec<SocketAddr>,
        /// The most that each holds for a guest [default: most of its server's RAM]
        #[arg(long, value_name = "SIZE")]
        node_memory: Option<Size>,
    },
    /// Make only the keys of a new cluster
    #[command(after_help = examples::KEYGEN)]
    Keygen {
        /// The folder to make
        #[arg(value_name = "DIR")]
        folder: PathBuf,
    },
    /// Run one node, on a server of its own
    #[command(after_help = examples::NODE)]
    Node(Node),
    /// Print a script with which a shell completes these commands
    #[command(after_help = examples::COMPLETIONS)]
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Be the process that a client starts beside a pipe on its stdout or stderr
    #[command(hide = true)]
    WatchPipe { record: PathBuf, first_offset: u64 },
    /// Write a manual page for each command, as `make install` does
    #[command(hide = true)]
    Manuals {
        /// The folder that takes them
        #[arg(value_name = "DIR")]
        folder: PathBuf,
    },
}

#[derive(Args)]
pub struct State {
    /// The guest's state folder
    #[arg(long, value_name = "DIR")]
    pub state: Option<PathBuf>,
}

#[derive(Args)]
pub struct Cluster {
    /// Nodes that were started by hand
    #[arg(long, value_name = "ADDR,…", value_delimiter = ',', value_parser = address, requires = "keys")]
    pub cluster: Vec<SocketAddr>,
    /// The folder with their keys
    #[arg(long, value_name = "DIR", requires = "cluster")]
    pub keys: Option<PathBuf>,
}

#[derive(Args)]
pub struct Environment {
    /// Set a variable for COMMAND. NAME alone passes on this shell's value, if it has one
    #[arg(short, long, value_name = "NAME[=VALUE]", value_parser = OsStringValueParser::new().try_map(named))]
    env: Vec<OsString>,
}

fn named(variable: OsString) -> Result<OsString, &'static str> {
    match variable.as_encoded_bytes() {
        [] | [b'=', ..] => Err("a variable needs a name"),
        _ => Ok(variable),
    }
}

/// Nobody wants a few bytes of a disk, so a small number has lost its unit.
pub fn disk_size(text: &str) -> Result<Size, String> {
    match text.parse() {
        Ok(Size(1..0x10_0000)) if text.ends_with(|last: char| last.is_ascii_digit()) => {
            Err(format!("it needs a unit, as in {text}G"))
        }
        size => size.map_err(|reason| reason.to_string()),
    }
}

impl Environment {
    /// Each variable as `NAME=VALUE`.
    pub fn variables(self) -> Vec<OsString> {
        let with_value = |word: OsString| match word.as_encoded_bytes().contains(&b'=') {
            true => Some(word),
            false => std::env::var_os(&word).map(|value| [word, value].join("=".as_ref())),
        };
        self.env.into_iter().filter_map(with_value).collect()
    }
}

#[derive(Args)]
pub struct Run {
    /// How many node processes to start on this machine
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with = "cluster")]
    #[arg(value_parser = value_parser!(u16).range(1..=4096))]
    nodes: u16,
    /// The guest's vCPUs [default: one for each node]
    #[arg(long, value_name = "C")]
    cpus: Option<usize>,
    /// The guest's RAM
    #[arg(long, value_name = "SIZE", default_value = "1G")]
    memory: Size,
    /// The most vCPUs that `spanvm resize` may give it [default: --cpus]
    #[arg(long, value_name = "C")]
    max_cpus: Option<usize>,
    /// The most RAM that `spanvm resize` may give it [default: --memory]
    #[arg(long, value_name = "SIZE")]
    max_memory: Option<Size>,
    /// The most that a node holds for the guest: frames, parity, copies and undo
    #[arg(long, value_name = "SIZE", conflicts_with = "cluster")]
    node_memory: Option<Size>,
    /// The most that a node may start with on its disk, if the guest does not fit in RAM [default: half of its memory]
    #[arg(long, value_name = "SIZE")]
    #[arg(value_parser = disk_size)]
    node_disk: Option<Size>,
    /// Do without protection, which is on with three nodes or more
    #[arg(long)]
    no_protect: bool,
    #[command(flatten)]
    survival: crate::tolerance::Survival,
    /// Interpret the guest's code instead of translating it, which is several times slower
    #[arg(long)]
    interpret: bool,
    /// Give each node this many cores of its own
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..), conflicts_with = "cluster")]
    pin_cores: Option<u16>,
    /// Make every round trip between nodes this much longer, to see what a slower network would cost
    #[arg(long, value_name = "MICROSECONDS", value_parser = microseconds, conflicts_with = "cluster")]
    add_round_trip: Option<Duration>,
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    state: State,
    /// A folder with Image and rootfs.ext4 [default: $SPANVM_IMAGE, or the one that came with this program]
    #[arg(long, value_name = "DIR")]
    image: Option<PathBuf>,
    /// An ELF file or a Linux Image to boot
    #[arg(long, value_name = "FILE")]
    kernel: Option<PathBuf>,
    /// An initial RAM disk
    #[arg(long, value_name = "FILE")]
    initrd: Option<PathBuf>,
    /// More for the kernel's command line
    #[arg(long, value_name = "TEXT")]
    append: Option<String>,
    /// A disk that keeps what the guest writes. With PATH it is mounted there, and formatted first if it is blank
    #[arg(long, value_name = "FILE[:PATH]")]
    disk: Option<PathBuf>,
    /// Lead a port on this machine's loopback to one of the guest's
    #[arg(long, value_name = "HOST_PORT:GUEST_PORT")]
    forward: Vec<Forward>,
    /// Let the guest make TCP connections to this server, by way of this machine. It can make no others
    #[arg(long, value_name = "HOST:PORT")]
    reach: Vec<Reach>,
    /// A file or folder to copy into the guest, at /job/NAME
    #[arg(long = "in", value_name = "SOURCE[:NAME]")]
    inputs: Vec<PathBuf>,
    /// Run COMMAND in a SIF, a saved OCI or Docker image, or an unpacked root, for riscv64 or x86-64
    #[arg(long, value_name = "FILE|DIR", requires = "command")]
    container: Option<PathBuf>,
    /// A folder or file to show to the guest where it lies, read-only [default place: /job/NAME]
    #[arg(long = "share", value_name = "DIR[:GUEST_PATH]")]
    shares: Vec<PathBuf>,
    /// Start COMMAND in this folder, at its own path. Whatever it makes, changes or removes there comes back
    #[arg(long, value_name = "DIR", requires = "command")]
    workdir: Option<PathBuf>,
    /// The least room on the guest's disk for all that it writes, results included [default: what the image has free]
    #[arg(long, value_name = "SIZE")]
    #[arg(value_parser = disk_size)]
    scratch: Option<Size>,
    /// The folder that takes what COMMAND leaves in /job/out
    #[arg(long, value_name = "DIR", requires = "command")]
    out: Option<PathBuf>,
    #[command(flatten)]
    environment: Environment,
    /// Return once COMMAND has started, and keep its output for `spanvm logs`
    #[arg(short, long, requires = "command")]
    detach: bool,
    /// If the cluster is busy with another guest, wait until it is free
    #[arg(long)]
    wait: bool,
    /// If --state has this job, suspended or running, go on with that instead
    #[arg(long, requires = "state")]
    or_resume: bool,
    /// How long to wait before killing: for COMMAND after Ctrl-C or SIGTERM, and for the processes that it leaves at work
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    grace: u32,
    /// Kill what COMMAND leaves running at once, and keep COMMAND's exit status
    #[arg(long)]
    kill_leftovers: bool,
    /// Write the run's figures to this file, as JSON
    #[arg(long, value_name = "FILE")]
    summary: Option<PathBuf>,
    /// What to run in the guest. Without it, the terminal is the guest's console: Ctrl-A x leaves
    #[arg(last = true)]
    command: Vec<OsString>,
}

#[derive(Args)]
pub struct Node {
    /// Where to listen, for peers and for clients [default: the first of --peers that is free on this server]
    #[arg(long, value_name = "ADDR", value_parser = address, required_unless_present = "peers")]
    listen: Option<SocketAddr>,
    /// The address that others know this node by [default: --listen]
    #[arg(long, value_name = "ADDR", value_parser = address)]
    advertise: Option<SocketAddr>,
    /// The nodes whose guest this one joins when it is idle
    #[arg(long, visible_alias = "cluster", value_name = "ADDR,…", value_delimiter = ',', value_parser = address)]
    peers: Vec<SocketAddr>,
    /// Dial the peer at ADDR through another address
    #[arg(long, value_name = "ADDR=VIA", value_parser = route)]
    route: Vec<(SocketAddr, SocketAddr)>,
    /// The folder with the cluster's keys
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// This node's own folder
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// The most to hold for a guest [default: most of this server's RAM]
    #[arg(long, value_name = "SIZE")]
    node_memory: Option<Size>,
    /// The RAM that it may count on in all, if that is less than the server has. The default --node-memory follows
    #[arg(long, value_name = "SIZE")]
    server_memory: Option<Size>,
    /// The only cores to run on
    #[arg(long, value_name = "CORE,…", value_delimiter = ',')]
    cores: Vec<usize>,
    /// Make round trips this much longer, if every node is told so: each holds what it gets for half of it
    #[arg(long, value_name = "MICROSECONDS", value_parser = microseconds, default_value = "0")]
    add_round_trip: Duration,
    /// Exit when the guest ends, rather than wait for another
    #[arg(long)]
    once: bool,
}

impl From<Run> for RunOptions {
    fn from(run: Run) -> Self {
        let pin_cores = run.pin_cores.map(usize::from);
        let nodes = match run.cluster.keys {
            Some(keys) => NodeOptions::Cluster { addresses: run.cluster.cluster, keys },
            None => NodeOptions::Local {
                count: run.nodes.into(),
                memory: run.node_memory,
                pin_cores,
                added_round_trip: run.add_round_trip.unwrap_or_default(),
            },
        };
        let Run {
            memory, image, kernel, initrd, append, disk, scratch, command, inputs, shares, out, ..
        } = run;
        let (disk, disk_path) = disk.map(split_disk).unzip();
        let environment = run.environment.variables();
        let vcpus = run.cpus.unwrap_or(nodes.count());
        Self {
            machine: MachineOptions {
                vcpus,
                memory,
                max_vcpus: run.max_cpus,
                max_memory: run.max_memory,
                image,
                kernel,
                initrd,
                append,
                disk,
                scratch,
            },
            nodes,
            node_disk: run.node_disk,
            protect: !run.no_protect,
            protection: run.survival.protection(),
            interpret: run.interpret,
            request: spanvm_job::Request {
                command,
                inputs,
                container: run.container,
                shares,
                out,
                disk_path: disk_path.flatten(),
                environment,
                grace_s: run.grace,
                kills_leftovers: run.kill_leftovers,
                ..Default::default()
            },
            grace_s: run.grace,
            workdir: run.workdir,
            detach: run.detach,
            waits: run.wait,
            or_resume: run.or_resume,
            forwards: run.forward,
            reaches: run.reach,
            state: run.state.state,
            summary: run.summary,
        }
    }
}

/// Reads `FILE[:PATH]`. A word that names a file is all FILE, whatever colons it has.
fn split_disk(word: PathBuf) -> (PathBuf, Option<PathBuf>) {
    let bytes = word.as_os_str().as_bytes();
    let path = |bytes| PathBuf::from(OsStr::from_bytes(bytes));
    match bytes.iter().rposition(|&byte| byte == b':').filter(|_| word.symlink_metadata().is_err()) {
        Some(colon) => (path(&bytes[..colon]), Some(Path::new("/job").join(path(&bytes[colon + 1..])))),
        None => (word, None),
    }
}

impl From<Node> for spanvm_node::NodeOptions {
    fn from(node: Node) -> Self {
        let Node { listen, advertise, peers, route, keys, state, node_memory, cores, once, .. } = node;
        let (added_round_trip, server_bytes) = (node.add_round_trip, node.server_memory.map(|size| size.0));
        let (routes, budget_pages) = (route.into_iter().collect(), node_memory.map(Size::pages));
        Self {
            listen,
            advertise,
            peers,
            routes,
            keys,
            state,
            budget_pages,
            server_bytes,
            cores,
            added_round_trip,
            once,
            build: version::build().into(),
        }
    }
}

fn address(text: &str) -> Result<SocketAddr, &'static str> {
    let found = text.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    found.ok_or("write HOST:PORT, with a host that this machine can find")
}

fn microseconds(text: &str) -> Result<Duration, &'static str> {
    let count = text.parse().ok().filter(|&count| count <= 100_000);
    count.map(Duration::from_micros).ok_or("write a whole number of microseconds, up to 100000")
}

fn route(text: &str) -> Result<(SocketAddr, SocketAddr), &'static str> {
    let (peer, via) = text.split_once('=').ok_or("write two addresses, as ADDR=VIA")?;
    Ok((address(peer)?, address(via)?))
}
