//! What a new run is given, and its first record and files.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};
use std::time::{Duration, SystemTime};

use spanvm_capacity::{Limits, Needs};
use spanvm_control::folder;
use spanvm_disk::{Export, RunId};
use spanvm_forward::{Forward, Reach};
use spanvm_job::{Job, Place, Request, Setup, Unreadable, Workdir, printable, resolve};
use spanvm_membership::Shape;
use spanvm_units::MIN_COPIES;
use xxhash_rust::xxh3::xxh3_64;

use super::launch::Launch;
use crate::cluster::local::LocalNodes;
use crate::folder::events;
use crate::folder::generation::{self, Generation};
use crate::host::keys::{keygen, load_keys};
use crate::record::entry::Entry;
use crate::record::run::{Digest, LocalSettings, Nodes, Run, Stage};
use crate::sizing::containers;
use crate::sizing::machine::{Machine, MachineOptions, default_image};
use crate::sizing::plan::PlanOptions;
use crate::sizing::protection::{Headroom, Protection};
use crate::streams::carrier::check_for_copy;
use crate::streams::protected::Protected;
use crate::{Error, Size, StateFolder, outlet, say};

/// All that `spanvm run` is given.
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// The guest.
    pub machine: MachineOptions,
    /// Where it runs.
    pub nodes: NodeOptions,
    /// The most that a node may start with in a file, if not half of its memory.
    pub node_disk: Option<Size>,
    /// Whether it is protected, if it has nodes enough.
    pub protect: bool,
    /// How many losses it should then survive.
    pub protection: Protection,
    /// Whether its code is only interpreted.
    pub interpret: bool,
    /// What it is given, and what it runs. With no command, stdin and stdout are its console.
    pub request: Request,
    /// The folder that the job starts in, and whose changes come back.
    pub workdir: Option<PathBuf>,
    /// Whether to leave the job to a client in the background, once it has started.
    pub detach: bool,
    /// Whether to wait for nodes that are busy with another guest.
    pub waits: bool,
    /// Whether to go on with the state folder's guest instead, if it has one.
    pub or_resume: bool,
    /// How long the guest has to heed a signal.
    pub grace_s: u32,
    /// Ports of this machine that lead into it.
    pub forwards: Vec<Forward>,
    /// The servers that it may call.
    pub reaches: Vec<Reach>,
    /// The state folder.
    pub state: Option<PathBuf>,
    /// The file that takes the run's figures.
    pub summary: Option<PathBuf>,
}

/// Where a guest runs.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum NodeOptions {
    /// On `count` new processes, each holding at most `memory` and with `pin_cores` cores of its own.
    /// Round trips between them are longer by `added_round_trip`.
    Local { count: usize, memory: Option<Size>, pin_cores: Option<usize>, added_round_trip: Duration },
    /// On idle nodes at these addresses, whose keys are in this folder.
    Cluster { addresses: Vec<SocketAddr>, keys: PathBuf },
}

/// A run that has passed its checks.
pub(crate) struct NewRun<'a> {
    pub options: &'a RunOptions,
    pub machine: Machine,
}

impl NewRun<'_> {
    /// Makes the run's files, and returns its job.
    pub(super) fn set_up(&self, state: &StateFolder, run: &Run) -> Result<Option<Job>, Error> {
        let Self { options, machine } = self;
        let MachineOptions { vcpus, memory, .. } = options.machine;
        let began = Entry::Began {
            run: run.id.to_string(),
            nodes: options.nodes.count(),
            vcpus,
            memory_bytes: memory.0,
        };
        events::begin(state, &began)?;
        options.check_this_machine(state.path(), machine)?;
        let streams = state.streams();
        if streams.exists() {
            fs::remove_dir(&streams).map_err(Error::file("use", &streams))?;
        }
        folder::create_private(&streams).map_err(Error::file("make", &streams))?;
        generation::create_files(state, run)?;
        Generation::FIRST.note(state, run)?;
        check_for_copy(state)?;
        if run.is_local() {
            folder::create_private(&run.keys).map_err(Error::file("keep the key in", &run.keys))?;
            load_keys(&run.keys).map(drop).or_else(|_| keygen(&run.keys))?;
        }
        let Protected { reserved, secrets } = Protected::new(&[]).with_run(state, run);
        let unreadable = Unreadable::of(std::io::stdin().as_fd()).filter(|_| run.has_job && !run.detached);
        let request = Request {
            root_disk_bytes: machine.grown_root_bytes,
            clock: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            unreadable,
            merges_output: !run.detached && outlet::is_merged(),
            reserved,
            secrets,
            ..options.request.clone()
        };
        if machine.needs_setup {
            Setup::save(&state.setup(), &request)?.into_iter().for_each(say);
        }
        let job = run.has_job.then(|| create_job(state, &request)).transpose()?;
        if run.detached {
            job.iter().try_for_each(Job::close_stdin)?;
        }
        Ok(job)
    }

    pub(super) fn start_nodes(self, nodes: &mut LocalNodes, run: &Run) -> Result<Launch, Error> {
        let addresses = match &run.nodes {
            Nodes::Local(settings) => nodes.start(self.options.nodes.count(), *settings)?,
            Nodes::Cluster(addresses) => addresses.clone(),
        };
        let &RunOptions { protect, protection, interpret, node_disk, waits, .. } = self.options;
        Ok(Launch { machine: self.machine, addresses, protect, protection, interpret, node_disk, waits })
    }
}

fn create_job(state: &StateFolder, request: &Request) -> Result<Job, Error> {
    request.out.iter().try_for_each(|out| state.check_apart_from(out))?;
    request.workdir.iter().try_for_each(|workdir| state.check_apart_from(workdir.path()))?;
    Ok(Job::create(&state.job(), request)?)
}

impl RunOptions {
    /// The same options, with the `--workdir` and the servers in their request, and any image that has the container.
    pub(crate) fn surveyed(&self) -> Result<Self, Error> {
        let mut options = self.clone();
        let image = self.image();
        if let Some(opened) =
            self.request.container.as_ref().zip(image).and_then(|(it, image)| containers::opened(it, &image))
        {
            (options.machine.image, options.request.is_container_opened) = (Some(opened), true);
        }
        // `localhost` and 127.0.0.1 have one place.
        let mut places = BTreeSet::new();
        (options.reaches, options.request.servers) = (self.reaches.iter().cloned())
            .zip(Reach::places(&self.reaches)?)
            .filter(|(_, (_, address))| places.insert(*address))
            .unzip();
        if let Some(folder) = &self.workdir {
            let places = [self.request.input_places()?, self.request.share_places()?].concat();
            let secrets = [Protected::new(&[]).secrets, Vec::from_iter(self.state.clone())].concat();
            options.request.workdir = Some(Workdir::survey(folder, &places, &secrets)?.into());
        }
        Ok(options)
    }

    fn command_for_people(&self) -> String {
        printable(self.request.command.join(" ".as_ref()).as_bytes())
    }

    /// A digest of each thing that makes this job the one that it is, by its name. The options must not be [surveyed](Self::surveyed).
    pub(crate) fn asked(&self) -> Result<BTreeMap<String, Digest>, Error> {
        let Self { request, machine, .. } = self;
        // An input may have been removed since it was copied.
        let resolved = |path: &Path| resolve(path).unwrap_or_else(|_| path.to_owned()).into_os_string();
        let file = |path: &Option<PathBuf>| Vec::from_iter(path.as_deref().map(resolved));
        let places = |sources: &[&Path], words: &[PathBuf]| {
            let place =
                |(source, word): (&&Path, &PathBuf)| [resolved(source), Place::guest_path_of(word).into()];
            Vec::from_iter(BTreeSet::from_iter(sources.iter().zip(words).map(place)).into_iter().flatten())
        };
        let sources = request.given_paths()?;
        let (inputs, shares) = sources.split_at(request.inputs.len());
        let mut environment = request.environment.clone();
        environment.sort_by_key(|it| it.as_bytes().split(|&byte| byte == b'=').next().map(<[u8]>::to_vec));
        let mount = Vec::from_iter(request.disk_path.clone().map(PathBuf::into_os_string));
        let parts = [
            ("COMMAND", request.command.clone()),
            ("--env", environment),
            ("--in", places(inputs, &request.inputs)),
            ("--share", places(shares, &request.shares)),
            ("--container", file(&request.container)),
            ("--image", file(&self.image())),
            ("--kernel", file(&machine.kernel)),
            ("--initrd", file(&machine.initrd)),
            ("--append", Vec::from_iter(machine.append.clone().map(OsString::from))),
            ("--out", file(&request.out)),
            ("--workdir", file(&self.workdir)),
            ("--disk", [file(&machine.disk), mount].concat()),
        ];
        let digest = |words: Vec<OsString>| {
            Digest(xxh3_64(&Vec::from_iter(words.iter().flat_map(|it| [it.as_bytes(), &[0]].concat()))))
        };
        Ok(parts.into_iter().map(|(name, words)| (name.into(), digest(words))).collect())
    }

    /// Names what an earlier run had otherwise. If there is nothing, its results are those that the user now wants.
    pub(crate) fn difference_from(&self, run: &Run) -> Result<Option<String>, Error> {
        if run.asked.is_empty() {
            return Ok(Some("release of spanvm".into()));
        }
        let others = self.asked()?.into_iter().filter(|(name, digest)| run.asked.get(name) != Some(digest));
        let detach = (self.detach && !run.detached).then(|| "choice of --detach".into());
        Ok(others.map(|(name, _)| name).chain(detach).reduce(|all, name| format!("{all} and another {name}")))
    }

    fn image(&self) -> Option<PathBuf> {
        self.machine.image.clone().or_else(|| self.machine.kernel.is_none().then(default_image))
    }

    /// Checks that the summary can be written, and would not take the place of the disk, an input or the job's output.
    pub(crate) fn check_summary(&self, summary: &Path) -> Result<(), Error> {
        drop(Export::begin(&resolve(summary).map_err(Error::file("use", summary))?, 0)?);
        let identity = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        let streams = ["/proc/self/fd/0", "/proc/self/fd/1", "/proc/self/fd/2"].map(Path::new);
        let mut used =
            self.request.given_paths()?.into_iter().chain(self.machine.disk.as_deref()).chain(streams);
        match identity(summary) {
            Some(own) if used.any(|path| identity(path) == Some(own)) => {
                Err(Error::SummaryInUse(summary.to_owned()))
            }
            _ => Ok(()),
        }
    }

    /// Checks that local nodes would have what they need. A server checks for itself when it is loaded.
    fn check_this_machine(&self, folder: &Path, machine: &Machine) -> Result<(), Error> {
        let NodeOptions::Local { count: nodes, memory: cap, .. } = self.nodes else { return Ok(()) };
        let &Self { machine: MachineOptions { memory, .. }, node_disk, protect, protection, .. } = self;
        let (vcpus, most_memory) = self.machine.largest();
        let node_memory = cap.unwrap_or(generous(most_memory));
        let plan = PlanOptions { vcpus, memory, nodes, node_memory, node_disk, protect, protection };
        let view = cap.map(|_| plan.first_view(|_| Headroom::Scant)).transpose()?;
        let shape = Shape::new(vcpus as u16, memory.pages(), nodes, protect);
        let needs = Needs {
            shape,
            boots_linux: self.machine.kernel.is_none(),
            nodes,
            nodes_here: nodes,
            has_client: true,
            budget_pages: node_memory.pages(),
            file_pages: view
                .iter()
                .flat_map(|view| view.rooms())
                .map(|(_, room)| room.most_file_pages())
                .sum(),
            // A third replica is kept only if it fits.
            replica_bytes: machine.replica_bytes * if shape.protect { MIN_COPIES as u64 } else { 1 },
        };
        needs.check(&Limits::of_this_process(folder)).map_err(Error::Shortage)
    }

    pub(crate) fn record(
        &self,
        id: RunId,
        state: &StateFolder,
        machine: &Machine,
        asked: BTreeMap<String, Digest>,
    ) -> Result<Run, Error> {
        let absolute = |path: &Path| path::absolute(path).map_err(Error::file("use", path));
        let resolved = |path: &Path| resolve(path).map_err(Error::file("use", path));
        let sources = machine.sources(self.request.input_places()?);
        let files = [&self.machine.disk, &self.machine.initrd, &self.summary, &sources.root_disk];
        let given = files.into_iter().flatten().chain([&sources.kernel]).chain(&self.request.reserved);
        let given = given.map(PathBuf::as_path).chain(self.request.given_paths()?);
        let given = given.map(absolute).collect::<Result<_, _>>()?;
        let (nodes, keys) = match &self.nodes {
            &NodeOptions::Local { memory, pin_cores, added_round_trip, .. } => {
                let memory = memory.unwrap_or(generous(self.machine.largest().1));
                (Nodes::Local(LocalSettings { memory, pin_cores, added_round_trip }), state.keys())
            }
            NodeOptions::Cluster { addresses, keys } => (Nodes::Cluster(addresses.clone()), absolute(keys)?),
        };
        Ok(Run {
            id,
            version: spanvm_transport::VERSION,
            stage: Stage::Loading,
            began: SystemTime::now(),
            nodes,
            keys,
            has_job: !self.request.command.is_empty(),
            grace_s: self.grace_s,
            holds_results: false,
            command: self.command_for_people(),
            asked,
            detached: self.detach,
            exit_status: None,
            disk: self.machine.disk.as_deref().map(resolved).transpose()?,
            disk_digest: self.machine.disk.as_deref().map(Digest::of).transpose()?,
            disk_has_changed: false,
            forwards: self.forwards.clone(),
            reaches: self.reaches.clone(),
            summary: self.summary.as_deref().map(resolved).transpose()?,
            given,
            sources,
            inputs: self.request.input_places()?,
            shares: self.request.share_places()?,
            temporary: self.state.is_none(),
            is_lost: false,
            is_proven_over: false,
            last_view: None,
            halted_view: None,
            is_witnessed: true,
        })
    }
}

impl NodeOptions {
    /// How many nodes there are.
    pub fn count(&self) -> usize {
        match self {
            Self::Local { count, .. } => *count,
            Self::Cluster { addresses, .. } => addresses.len(),
        }
    }
}

/// Room for one node to hold all of the guest, as frames or copies, and as much again of parity and undo.
fn generous(guest: Size) -> Size {
    Size(2 * guest.0 + (256 << 20))
}
