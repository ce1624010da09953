//! Whether an image that is opened has lost blocks together with their checksums.
//!
//! Its table must add up to the [totals](crate::ledger) that its writer stored. A column may also miss its total because checksums are damaged, or
//! because the power failed before they were synced. But those do not match their blocks, and the blocks' own checksums make up the difference.
//! If they do not, any block in the column may be an old one.

use std::collections::BTreeSet;
use std::io;

use crate::image::Image;
use crate::intent::Intent;
use crate::ledger::{COLUMNS, Ledger, SECTOR_SPAN_BYTES, column_of, sectors_of};

#[derive(Debug)]
pub(crate) struct Audit {
    /// That of the last change.
    pub intent: Intent,
    /// The table as it was found.
    pub ledger: Ledger,
    is_doubted: [bool; COLUMNS],
}

impl Audit {
    /// Reads the table, and the blocks of any column that misses its total. It shows `progress` as it goes.
    pub fn of<E>(image: &Image, mut progress: impl FnMut() -> Result<(), E>) -> Result<Self, E> {
        const SECTORS_PER_STEP: usize = 1024;
        let (sums, mut ledger, mut is_readable) = (image.sums(), Ledger::default(), [true; COLUMNS]);
        let intent = sums.read_intent();
        for (count, (sector, found)) in (1..).zip(sums.sectors()) {
            match found {
                Ok(found) => ledger.note(sector, &found),
                Err(_) => is_readable[column_of(sector)] = false,
            }
            if count % SECTORS_PER_STEP == 0 {
                progress()?;
            }
        }
        let (stored, changing) = match intent.totals_beside.filter(|_| !intent.is_carried_out) {
            Some(totals) => (Some(totals), Vec::from_iter(intent.ranges())),
            None => (sums.stored_totals(), Vec::new()),
        };
        let found = ledger.totals_beside(changing.iter().cloned());
        let changing = BTreeSet::from_iter(changing.iter().flat_map(sectors_of));
        let mut is_doubted = [false; COLUMNS];
        for (column, stored) in stored.into_iter().flatten().enumerate() {
            let (mut differences, mut sectors) =
                (Differences::default(), (column as u64..sums.sector_count()).step_by(COLUMNS));
            // What cannot be read is damaged anyway, and could make up any difference.
            while is_readable[column] && differences.rest_of(stored ^ found[column]) != 0 {
                let Some(sector) = sectors.find(|sector| !changing.contains(sector)) else {
                    is_doubted[column] = true;
                    break;
                };
                match image.differences(sector, &intent) {
                    Some(found) => found.into_iter().for_each(|it| differences.add(it)),
                    None => is_readable[column] = false,
                }
                progress()?;
            }
        }
        Ok(Self { intent, ledger, is_doubted })
    }

    /// The first offset, from one on, at which a block may be old although it matches its checksum.
    pub fn next_doubt(&self, from: u64) -> Option<u64> {
        let sector = (from / SECTOR_SPAN_BYTES..).take(COLUMNS).find(|&it| self.is_doubted[column_of(it)])?;
        Some(from.max(sector * SECTOR_SPAN_BYTES))
    }

    /// What a new writer goes on from. It would vouch for whatever is in doubt, so there must be none.
    pub fn into_ledger(self) -> io::Result<Ledger> {
        match self.next_doubt(0) {
            None => Ok(self.ledger),
            Some(_) => Err(io::Error::other(crate::Error::LostWrite)),
        }
    }
}

/// All that the exclusive or of any of some numbers can give, as a basis.
#[derive(Default)]
struct Differences(Vec<u64>);

impl Differences {
    fn add(&mut self, difference: u64) {
        self.0.extend(Some(self.rest_of(difference)).filter(|&rest| rest != 0));
    }

    /// Zero if some of them make up a number.
    fn rest_of(&self, number: u64) -> u64 {
        self.0.iter().fold(number, |rest, known| rest.min(rest ^ known))
    }
}
