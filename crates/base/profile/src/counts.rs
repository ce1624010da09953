//! The events that a node always counts.
//!
//! A line in the list below is all that a new one needs, to appear in `status`, `--summary` and the metrics.
//! Threads count on cache lines of their own, so counting makes no traffic between cores.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use serde::{Deserialize, Serialize};
use spanvm_units::Lane;

use crate::Tally;

const ROWS: usize = 64;

macro_rules! counts {
    ($($kind:ident $name:literal $meaning:literal,)*) => {
        /// A kind of event.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum Count {
            $(#[doc = $meaning] #[serde(rename = $name)] $kind,)*
        }

        impl Count {
            /// Every kind.
            pub const ALL: &[Self] = &[$(Self::$kind),*];

            /// What it is called in JSON and in the metrics.
            pub const fn name(self) -> &'static str {
                match self { $(Self::$kind => $name,)* }
            }

            /// What it counts.
            pub const fn meaning(self) -> &'static str {
                match self { $(Self::$kind => $meaning,)* }
            }
        }
    };
}

counts! {
    Instructions "instructions" "Guest instructions, including any that were undone",
    Misses "misses" "Requests for a page that had to wait",
    LineMisses "line_misses" "Those of the misses that asked for a single line",
    LineRequests "line_requests" "Requests for a line, whether or not anything waited for it",
    Chunks "chunks" "Chunks of instructions that committed",
    HeldChunks "held_chunks" "Those that needed no vote, since an earlier one had kept its holds",
    RepeatedVotes "repeated_votes" "Votes that were held again, since a home had been busy",
    UndoneChunks "undone_chunks" "Chunks that were undone",
    StaleChunks "stale_chunks" "Those of them that had read a word which another then changed",
    BusyChunks "busy_chunks" "Those of them that a home was too busy to vote for",
    CutChunks "cut_chunks" "Those of them that a cut ended",
    RestartedChunks "restarted_chunks" "Those of them that had used a page whole, and then needed it by the line",
    UndoneInstructions "undone_instructions" "Instructions in chunks that were undone",
    UsedLines "used_lines" "Far lines that chunks had used when they came to commit",
    BatchTrips "batch_trips" "Round trips for far lines that runahead had found",
    LineTrips "line_trips" "Round trips for a far line that was missed with no runahead",
    VoteTrips "vote_trips" "Round trips for the votes on a chunk",
    FollowedLoads "followed_loads" "Loads of hot words whose values were followed",
    Claims "claims" "Lines that were fetched just before their use, since chunks had kept failing for them",
    LineRecalls "line_recalls" "Lines that their homes asked to have back",
    LineWriteBacks "line_write_backs" "Lines that were sent home at a cut, and kept",
    RunaheadInstructions "runahead_instructions" "Instructions that were run only to find the lines that a vCPU will miss",
    Prefetches "prefetches" "Requests for a page that a stream of consecutive pages led to, ahead of need",
    RunaheadPages "runahead_pages" "Requests for a page that a copy of a waiting vCPU ran into, ahead of need",
    RunaheadMicros "runahead_micros" "Microseconds that such copies ran for",
    WorkingSetPages "working_set_pages" "Requests for a page that the vCPUs had used on the node that they were last gathered on",
    OwnerChanges "owner_changes" "Pages that a recall took from their writer, for another node",
    Evictions "evictions" "Copies that were given up to make room",
    TemporaryFrames "temporary_frames" "Compressed copies that were decompressed for one slice",
    Promotions "promotions" "Compressed copies that were decompressed to stay",
    CreditedWrites "credited_writes" "First writes to a copy in an epoch that needed no round trip",
    OwnPages "own_pages" "Far pages that came whole, since their home had seen only one vCPU use them",
    LoopPages "loop_pages" "Pages that a loop of system calls took whole",
    LoopTurns "loop_turns" "Times that such a loop kept the pages that it writes for some milliseconds",
    WriteBacks "write_backs" "Copies that were sent home at a cut, and kept",
    SkippedClears "skipped_clears" "Times that a vCPU was about to clear memory, and found its page blank",
    LeaseRequests "lease_requests" "Leases on extents that this node asked for",
    BlankReads "blank_reads" "Pages that a lease let a slice read as zeros",
    Drafts "drafts" "Pages that a sole lease let a slice write, with no grant",
    FilledPages "filled_pages" "Those of them that were filled in order with any data, on credit",
    RepeatedPages "repeated_pages" "Those of them that went home as part of a run",
    ShedFrames "shed_frames" "Frames of home pages that were freed because they held only zeros",
    RepairBytesSent "repair_bytes_sent" "Bytes of this node's pages that other nodes have read, to rebuild slabs or fill parity",
    RepairBytesReceived "repair_bytes_received" "Bytes that this node has read for the same purposes",
    RebuiltPages "rebuilt_pages" "Lost pages that it has rebuilt, other than those of zeros",
    Gatherings "gatherings" "Times that every vCPU moved to this node",
    Loans "loans" "Times that a hart was lent to another node, to run its program there",
    CrossingLoans "crossing_loans" "Harts that were lent at a cut, and were added to its checkpoint",
    Delegations "delegations" "Misses for which the vCPU went to the page's home, and the page stayed",
    DelegationWaits "delegation_waits" "Delegations that waited here for a word to change",
    CrossingDelegations "crossing_delegations" "Delegations that came back after a cut, and were added to its checkpoint",
    TimeSlices "time_slices" "Time slices that vCPUs had on pages that several nodes write all the time",
    Epochs "epochs" "Epochs that were cut",
    CommitMicros "commit_micros" "Microseconds from the cuts of epochs to their commits",
    FenceMessages "fence_messages" "Remote fences and their acknowledgments that were sent to other nodes",
    DedicatedPolls "dedicated_polls" "Times that a worker was set aside for interrupts and fences",
    VcpuMessages "vcpu_messages" "Interrupts, device accesses and replies that were sent to other nodes",
    UrgentMessages "urgent_messages" "Messages sent on the urgent lane",
    UrgentBytes "urgent_bytes" "Bytes sent on the urgent lane, before framing",
    PagesMessages "pages_messages" "Messages sent on the pages lane",
    PagesBytes "pages_bytes" "Bytes sent on the pages lane, before framing",
    BulkMessages "bulk_messages" "Messages sent on the bulk lane",
    BulkBytes "bulk_bytes" "Bytes sent on the bulk lane, before framing",
}

impl Count {
    /// The counts of a lane's messages and of its bytes.
    pub const fn of_lane(lane: Lane) -> (Self, Self) {
        match lane {
            Lane::Urgent => (Self::UrgentMessages, Self::UrgentBytes),
            Lane::Pages => (Self::PagesMessages, Self::PagesBytes),
            Lane::Bulk => (Self::BulkMessages, Self::BulkBytes),
        }
    }
}

/// Counts that any thread may add to.
pub struct Meter(Box<[Row]>);

#[repr(align(128))]
struct Row([AtomicU64; Count::ALL.len()]);

impl Meter {
    /// Counts some events.
    #[inline]
    pub fn add(&self, count: Count, amount: u64) {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static ROW: usize = THREADS.fetch_add(1, Relaxed) % ROWS);
        self.0[ROW.with(|&row| row)].0[count as usize].fetch_add(amount, Relaxed);
    }

    /// Counts a message that is sent.
    pub fn add_message(&self, lane: Lane, message: &[u8]) {
        let (messages, bytes) = Count::of_lane(lane);
        self.add(messages, 1);
        self.add(bytes, message.len() as u64);
    }

    /// One total so far.
    pub fn total(&self, count: Count) -> u64 {
        self.0.iter().map(|row| row.0[count as usize].load(Relaxed)).sum()
    }

    /// The totals so far.
    pub fn read(&self) -> Tally<Count> {
        Count::ALL.iter().map(|&count| (count, self.total(count))).collect()
    }
}

impl Default for Meter {
    fn default() -> Self {
        Self((0..ROWS).map(|_| Row(std::array::from_fn(|_| AtomicU64::new(0)))).collect())
    }
}
