//! Everything that was done to a cluster, and everything that its clients sent and got back, in order.
//!
//! What we send is written down before it leaves, and what we receive after it arrives. So the order of entries never
//! credits the system with less time, or more knowledge, than it had.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::fault::Fault;
use crate::seal::Sealed;

/// The byte of the steady input.
pub const CHATTER: u8 = b'.';

/// One thing that happened.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub enum Event {
    /// Every vCPU has reported, and steady input begins.
    Booted,
    /// A fault is about to be injected. Its episode lasts until the next one.
    Fault(Fault),
    /// A second node is about to be struck, in the same episode.
    SecondFault,
    /// The fault is about to be lifted.
    Healing,
    /// One thing that we did to a process or a link, in words.
    Did(String),
    /// A byte for the guest's input.
    Sent(u8),
    /// A line of the guest's output.
    Line(String),
    /// Output that came once more, from a client whose state folder was put back from a backup.
    Repeated(String),
    /// A line of the client's stderr.
    Notice(String),
    /// An answer from `spanvm status`.
    Status(Status),
    /// The gist of an answer to a question that was asked at no particular moment.
    Glimpsed {
        /// [`Status::state`].
        state: String,
        /// [`Status::detail`].
        detail: Option<String>,
    },
    /// A record for the guest to store.
    Offered(Record),
    /// The guest's word that a record is synced.
    Confirmed(Record),
    /// The connection that carries records broke.
    Disconnected(String),
    /// A node's process ended though nobody asked it to.
    NodeDied(String),
    /// The client ended by itself, with this exit status.
    ClientExited(Option<i32>),
    /// We stopped waiting for something that must happen, which ends the run.
    GaveUp(String),
    /// We ourselves were kept from running for this long.
    Starved(Duration),
}

/// What `spanvm status --json` prints.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "docs/usage.md defines the fields")]
pub struct Status {
    pub state: String,
    pub protected: bool,
    /// How many nodes it could lose together.
    #[serde(default)]
    pub survives: usize,
    pub view: u64,
    pub epoch: u64,
    pub detail: Option<String>,
    pub nodes: Vec<Member>,
}

impl Status {
    /// Whether all vCPUs run on one node.
    pub fn is_gathered(&self) -> bool {
        self.nodes.iter().filter(|member| member.vcpus_now > 0).count() == 1
    }

    /// Whether the vCPUs are spread, and some member has committed chunks since an earlier status.
    pub fn runs_chunks_since(&self, earlier: &Self) -> bool {
        let chunks = |member: &Member| member.dials.as_ref()?.counts.get("chunks").copied();
        let has_more = |(now, then): (&Member, &Member)| {
            now.id == then.id && chunks(then).is_some() && chunks(now) > chunks(then)
        };
        !self.is_gathered() && self.nodes.iter().zip(&earlier.nodes).any(has_more)
    }

    /// How much is left to rebuild and to seed, if every member has said.
    pub fn rebuild_bytes(&self) -> Option<u64> {
        self.nodes.iter().map(|member| Some(member.dials.as_ref()?.rebuild_bytes)).sum()
    }
}

/// One of [`Status::nodes`].
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "docs/usage.md defines the fields")]
pub struct Member {
    pub id: u64,
    pub pid: u32,
    pub address: String,
    pub vcpus: u32,
    pub vcpus_now: u32,
    pub roles: Vec<String>,
    pub dials: Option<Dials>,
}

impl Member {
    /// Whether [`roles`](Self::roles) has this one.
    pub fn has_role(&self, role: &str) -> bool {
        self.roles.iter().any(|it| it == role)
    }
}

/// What a [`Member`] says of itself.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Dials {
    /// How much of the guest's memory it keeps on its disk.
    pub spilled_bytes: u64,
    /// How much it has yet to rebuild or to seed.
    pub rebuild_bytes: u64,
    /// Its events so far, by name.
    pub counts: BTreeMap<String, u64>,
}

/// What a client stores in the guest: three little-endian words, on the wire and at the start of sector `number`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize)]
pub struct Record {
    /// Counts from 0, and is never used twice.
    pub number: u64,
    /// Random.
    pub payload: u64,
    /// The guest's time when it stored the record, and 0 until then.
    pub stamp: u64,
}

impl Record {
    /// Its encoded size.
    pub const BYTES: usize = 24;

    /// Its encoding.
    pub fn to_bytes(self) -> Vec<u8> {
        [self.number, self.payload, self.stamp].map(u64::to_le_bytes).concat()
    }

    /// Reads one from the start of `bytes`.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let &[number, payload, stamp, ..] = bytes.as_chunks().0 else { return None };
        let [number, payload, stamp] = [number, payload, stamp].map(u64::from_le_bytes);
        Some(Self { number, payload, stamp })
    }
}

/// An event and its time since the run began.
#[derive(Debug, Clone, Serialize)]
pub struct Entry {
    /// When.
    pub at: Duration,
    /// What.
    pub event: Event,
}

impl Entry {
    /// The line that this entry is, if it is one and has a seal.
    pub fn sealed(&self) -> Option<Sealed<'_>> {
        if let Event::Line(line) = &self.event { Sealed::parse(line) } else { None }
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:9.3}  ", self.at.as_secs_f64())?;
        match &self.event {
            Event::Fault(fault) => write!(out, "FAULT   {fault}"),
            Event::Did(what) => write!(out, "did     {what}"),
            Event::Sent(byte) => write!(out, "input   {}", char::from(*byte)),
            Event::Line(line) => write!(out, "guest   {line}"),
            Event::Notice(line) => write!(out, "client  {line}"),
            Event::Status(Status { state, protected, view, epoch, detail, nodes, .. }) => {
                write!(out, "status  {state} protected={protected} view={view} epoch={epoch}")?;
                for Member { id, address, vcpus, vcpus_now, roles, .. } in nodes {
                    write!(out, " [{address} id={id} vcpus={vcpus_now}/{vcpus} {}]", roles.join(","))?;
                }
                write!(out, " {}", detail.as_deref().unwrap_or_default())
            }
            other => write!(out, "{other:?}"),
        }
    }
}

/// Where all threads of a run write its history.
#[derive(Clone)]
pub struct Recorder {
    began: Instant,
    entries: Arc<Mutex<Vec<Entry>>>,
}

impl Recorder {
    /// Starts the run's clock.
    pub fn start() -> Self {
        Self { began: Instant::now(), entries: Arc::default() }
    }

    /// Appends an event that happens now.
    pub fn record(&self, event: Event) {
        let mut entries = self.entries.lock();
        entries.push(Entry { at: self.began.elapsed(), event });
    }

    /// The history so far.
    pub fn entries(&self) -> Vec<Entry> {
        self.entries.lock().clone()
    }
}

/// Writes `history.jsonl`, which has everything, and `timeline.txt`, which leaves out steady traffic.
pub fn save(entries: &[Entry], folder: &Path) -> anyhow::Result<()> {
    const QUIET: Duration = Duration::from_millis(500);
    let mut history = BufWriter::new(File::create(folder.join("history.jsonl"))?);
    let mut timeline = BufWriter::new(File::create(folder.join("timeline.txt"))?);
    let mut next_line_shown = Duration::ZERO;
    for entry in entries {
        writeln!(history, "{}", serde_json::to_string(entry)?)?;
        match &entry.event {
            Event::Offered(_) | Event::Confirmed(_) | Event::Sent(CHATTER) => continue,
            Event::Glimpsed { state, .. } if state != "frozen" => continue,
            Event::Line(line) if entry.sealed().is_some() && !line.starts_with("WRONG") => {
                if entry.at < next_line_shown {
                    continue;
                }
                next_line_shown = entry.at + QUIET;
            }
            _ => {}
        }
        writeln!(timeline, "{entry}")?;
    }
    history.flush()?;
    Ok(timeline.flush()?)
}
