//! A server's folder: segments on a disk that drops, tears and reorders whatever has not been synced.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use spanvm_protection::redo::{Encoder, Io, Record, SegmentId, Survey};

const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
pub(crate) struct Folder {
    segments: BTreeMap<SegmentId, File>,
    /// Those that were removed since the last sync began.
    removed: BTreeMap<SegmentId, File>,
}

#[derive(Clone, Default)]
struct File {
    bytes: Vec<u8>,
    /// Not even its name is durable before a sync.
    synced_bytes: Option<usize>,
}

/// What a node's writer has under way in its folder.
#[derive(Default)]
pub(crate) struct Drive {
    open: Option<(SegmentId, Encoder)>,
    /// When the sync that is under way ends. It takes nothing else meanwhile, so a backlog builds up.
    pub sync_ends_at: Option<Duration>,
    /// No sync ends before this.
    pub hangs_until: Duration,
    /// Every sync fails before this.
    pub fails_until: Duration,
    /// The end of the last hang, failure or pause, until the log has been seen to be on time after it.
    pub excused_until: Option<Duration>,
}

impl Drive {
    pub fn begin(&mut self, io: Io, folder: &mut Folder, now: Duration, rng: &mut ChaCha8Rng) {
        match io {
            Io::Append(record) => {
                if let Record::Header(header) = &record {
                    self.open = Some((header.segment, Encoder::default()));
                    let earlier = folder.segments.insert(header.segment, File::default());
                    assert!(earlier.is_none(), "{:?} is made twice", header.segment);
                }
                let (segment, encoder) = self.open.as_mut().expect("a log begins with a header");
                let file = folder.segments.get_mut(segment).expect("an open segment is never freed");
                encoder.encode(&record, &mut file.bytes);
            }
            Io::Sync => {
                let longest_micros =
                    *[100, 2_000, 2_000, 30_000, 300_000].choose(rng).expect("there are choices");
                self.sync_ends_at = Some(
                    now.max(self.hangs_until) + Duration::from_micros(rng.random_range(0..longest_micros)),
                );
            }
        }
    }

    /// The host forgets what a failed sync should have written, and calls the next one a success.
    pub fn fail_sync(&mut self, folder: &mut Folder, rng: &mut ChaCha8Rng) {
        let unsynced =
            folder.segments.values_mut().filter(|file| file.synced_bytes != Some(file.bytes.len()));
        unsynced.for_each(|file| _ = file.tear(rng));
    }
}

impl Folder {
    /// A node syncs the folder before each removal. Only logs that lapse may rely on that.
    pub fn remove_before(&mut self, first: SegmentId, is_in_order: bool) {
        self.removed.extend(self.segments.extract_if(..first, |_, _| true));
        while is_in_order && self.removed.len() > 1 {
            self.removed.pop_first();
        }
    }

    pub fn sync(&mut self) {
        self.removed.clear();
        self.segments.values_mut().for_each(|file| file.synced_bytes = Some(file.bytes.len()));
    }

    /// Says whether anything was lost. Each file fares on its own, so a later one may be whole behind a torn one.
    pub fn lose_power(&mut self, rng: &mut ChaCha8Rng) -> bool {
        let (before, luck) = (self.bytes(), rng.random_range(0.0..1.0));
        let mut is_torn = false;
        self.segments.retain(|_, file| file.synced_bytes.is_some() || rng.random_bool(luck));
        for file in self.segments.values_mut() {
            if !rng.random_bool(luck) {
                is_torn |= file.tear(rng);
            }
        }
        let has_lost = is_torn || self.bytes() < before;
        self.segments.extend(std::mem::take(&mut self.removed).into_iter().filter(|_| rng.random()));
        self.sync();
        has_lost
    }

    pub fn survey(&self) -> Survey {
        let mut survey = Survey::default();
        for (&segment, file) in self.segments.iter().rev() {
            survey.add_segment(segment, &file.bytes[..]).expect("a checksum tells what is torn");
        }
        survey.condense();
        survey
    }

    pub fn read(&self, segment: SegmentId) -> &[u8] {
        &self.segments[&segment].bytes
    }

    /// A number above all that it has.
    pub fn unused_segment(&self) -> SegmentId {
        self.segments.keys().chain(self.removed.keys()).max().map_or(SegmentId(0), |last| last.next())
    }

    pub fn bytes(&self) -> usize {
        self.segments.values().map(|file| file.bytes.len()).sum()
    }
}

impl File {
    fn tear(&mut self, rng: &mut ChaCha8Rng) -> bool {
        let (synced, written) = (self.synced_bytes.unwrap_or(0), self.bytes.len());
        match rng.random_range(0..3) {
            0 => self.bytes.truncate(synced),
            1 => self.bytes.truncate(rng.random_range(synced..=written)),
            _ => {}
        }
        for sector in self.bytes[synced..].chunks_mut(SECTOR_BYTES) {
            match rng.random_range(0..16) {
                0 => sector.fill(0),
                1 => rng.fill(sector),
                _ => {}
            }
        }
        synced < written
    }
}
