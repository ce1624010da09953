//! Gathering all that could show a copy of the disks to be the newest, or to be stale.
//!
//! Each copy says where its run began. So whichever folders are read, the run's first state folder is heard too if it is
//! still there, with its nodes, and so are the generations outside it.

use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{env, fs};

use serde::{Deserialize, Serialize};
use spanvm_disk::{
    Catalog, Error as DiskError, Evidence, Holdings, Recovered, Target, Unchecked, recover_from,
};
use spanvm_job::{Job, resolve};

use crate::cluster::replicas::{self, Place};
use crate::folder::generation::{self, Generation};
use crate::host::keys::load_keys;
use crate::lifecycle::Leniency;
use crate::record::run::{Digest, Run};
use crate::{Error, StateFolder};

const MOST_COMMAND_CHARS: usize = 80;

impl Leniency {
    /// A stale copy replaces nothing, so its `target` must be a new file, or a new or empty folder.
    pub(crate) fn check_target(self, target: &Path) -> Result<(), Error> {
        let is_empty_folder = fs::read_dir(target).is_ok_and(|mut entries| entries.next().is_none());
        let is_taken = fs::symlink_metadata(target).is_ok() && !is_empty_folder;
        if self.takes_stale && is_taken { Err(Error::StaleOverExisting(target.to_owned())) } else { Ok(()) }
    }

    /// Has the evidence gathered, unless the user does without it.
    pub(crate) fn evidence(
        self,
        gather: impl FnOnce(&mut Evidence) -> Result<Vec<(Holdings, Place)>, Error>,
    ) -> Result<Heard, Error> {
        let mut evidence = Evidence { is_waived: self.takes_stale, ..Evidence::default() };
        let sources =
            if self.takes_stale { Vec::new() } else { gather(&mut evidence).map_err(offer_stale)? };
        Ok(Heard { evidence, sources })
    }
}

/// What is known of a run, and where it has copies, beside the folders that the user has named.
pub(crate) struct Heard {
    evidence: Evidence,
    sources: Vec<(Holdings, Place)>,
}

impl Heard {
    /// Replaces `target` by the disk with a serial.
    pub fn recover<'a>(
        self,
        mut named: Vec<(Holdings, Place)>,
        serial: &str,
        target: impl Into<Target<'a>>,
        unchecked: Unchecked,
    ) -> Result<Recovered, DiskError> {
        let named_copies = Some(named.iter().map(|(holdings, _)| holdings.copies.len()).sum());
        named.extend(self.sources);
        recover_from(&named, Evidence { named_copies, ..self.evidence }, serial, target, unchecked)
    }
}

/// What every copy keeps of its run, on the client's behalf.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub state: Option<PathBuf>,
    /// The `--disk` file, and what it held.
    pub disk: Option<(PathBuf, Digest)>,
    #[serde(default)]
    is_witnessed: bool,
    pub owner: Option<Owner>,
}

/// Whose run it is, for the others who have the cluster's key. It is the client's own word.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub user: String,
    pub host: String,
    /// The start of it.
    pub command: String,
    /// When the nodes took the guest, as in RFC 3339.
    pub since: String,
}

impl Origin {
    pub fn note(state: &StateFolder, run: &Run) -> String {
        let state = state.path().to_str().map(PathBuf::from);
        let user =
            env::var("USER").unwrap_or_else(|_| format!("user {}", rustix::process::getuid().as_raw()));
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let since = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        serde_json::to_string(&Self {
            owner: Some(Owner {
                user,
                host,
                command: run.command.chars().take(MOST_COMMAND_CHARS).collect(),
                since,
            }),
            state,
            disk: run.disk.clone().zip(run.disk_digest),
            is_witnessed: run.is_witnessed,
        })
        .expect("the run's record has the disk's path as text")
    }

    pub fn of(catalog: &Catalog) -> Self {
        serde_json::from_str(&catalog.origin).unwrap_or_default()
    }
}

/// Replaces `target` by the disk with a serial, as the replicas that have got furthest hold it.
pub(crate) fn export<'a>(
    state: &StateFolder,
    run: &Run,
    serial: &str,
    target: impl Into<Target<'a>>,
    leniency: Leniency,
) -> Result<Recovered, Error> {
    let keys = load_keys(&run.keys)?;
    let sources = replicas::sources(state, run, Some(&keys));
    let heard = leniency.evidence(|evidence| {
        hear_client(evidence, state, run)?;
        let copy = sources.iter().find_map(|(holdings, _)| holdings.copies.first());
        copy.map_or(Ok(Vec::new()), |copy| hear_the_rest(evidence, &copy.seal.catalog, [], Some(state)))
    })?;
    match heard.recover(sources, serial, target, leniency.unchecked) {
        Ok(recovered) => Ok(replicas::tell(recovered)),
        Err(DiskError::NoCopy(_)) => Err(Error::NoReplica),
        Err(error) => Err(explain(error)),
    }
}

/// Adds what a state folder itself knows.
pub(crate) fn hear_client(evidence: &mut Evidence, state: &StateFolder, run: &Run) -> Result<(), Error> {
    evidence.holdings.add(replicas::last_seen(state));
    evidence.last_view = evidence.last_view.max(run.last_view);
    evidence.halted_view = evidence.halted_view.max(run.halted_view);
    evidence.was_synced |= Job::has_synced_root_disk(&state.job());
    Generation::of(state, run).map(|generation| add_generation(evidence, generation))
}

/// Adds what a copy's origin knows, and any state folders of its run among `places`. One that has been `heard` is left out.
///
/// Returns what the nodes of those state folders hold.
pub(crate) fn hear_the_rest(
    evidence: &mut Evidence,
    catalog: &Catalog,
    places: impl IntoIterator<Item = PathBuf>,
    heard: Option<&StateFolder>,
) -> Result<Vec<(Holdings, Place)>, Error> {
    let (origin, mut sources) = (Origin::of(catalog), Vec::new());
    evidence.needs_original = origin.is_witnessed;
    for (_, generation) in generation::outside(catalog.run, origin.disk.as_ref().map(|(disk, _)| &**disk))? {
        add_generation(evidence, generation);
    }
    let mut heard = Vec::from_iter(heard.map(|state| resolve(state.path()).ok()));
    for place in places.into_iter().chain(origin.state) {
        let (state, path) = (StateFolder::find(Some(&place))?, resolve(&place).ok());
        let run = state.look_for_run()?.filter(|run| run.id == catalog.run && !heard.contains(&path));
        if let Some(run) = run.filter(|_| state.check_private().is_ok()) {
            heard.push(path);
            hear_client(evidence, &state, &run)?;
            sources.extend(replicas::sources(&state, &run, load_keys(&run.keys).ok().as_ref()));
        }
    }
    Ok(sources)
}

fn add_generation(evidence: &mut Evidence, Generation { view, confirmed, is_original }: Generation) {
    evidence.has_original |= is_original;
    let furthest = &mut evidence.holdings.furthest;
    furthest.confirmed = furthest.confirmed.max(confirmed);
    evidence.reached_view = evidence.reached_view.max(view);
}

/// Says what the user can do, if a recovery was refused for want of proof.
pub(crate) fn explain(error: DiskError) -> Error {
    match error {
        DiskError::OnlyStale { .. } | DiskError::Unproven(_) => offer_stale(error.into()),
        error => error.into(),
    }
}

fn offer_stale(error: Error) -> Error {
    error.with_advice("with --stale, `spanvm recover-disk --to` and `spanvm cp` take the copy as it is, into a new file or folder".into())
}
