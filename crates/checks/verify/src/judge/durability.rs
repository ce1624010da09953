//! Every write that the guest confirmed is in its memory at the end, and on its disk.

use rustc_hash::FxHashSet;

use super::{Evidence, Ruling};
use crate::history::{Event, Record};
use crate::seal::hex_words;
use crate::workload::TOY_DISK_BLOCKS;

const SECTOR_BYTES: usize = 512;
const BLOCK_BYTES: usize = 4096;

/// One try of `recover-disk`.
#[derive(Debug, Clone)]
pub struct Recovery {
    /// How it was called, and on what, in words.
    pub how: String,
    /// Whether so much was lost that it need not succeed.
    pub may_refuse: bool,
    /// What it wrote, or why it failed.
    pub disk: Result<Vec<u8>, String>,
}

pub fn confirmed_writes_last(evidence: &Evidence) -> Ruling {
    records_last(evidence)?;
    flushed_blocks_last(evidence)?;
    let rule = |Recovery { how, may_refuse, disk }: &Recovery| {
        let ruling = match disk {
            Ok(disk) => confirmed_writes_last(&Evidence { disk: Some(disk), recoveries: &[], ..*evidence }),
            Err(_) if *may_refuse => Ok(()),
            Err(error) => Err(format!("it failed with {error}")),
        };
        ruling.err().map(|detail| format!("{how}: {detail}"))
    };
    let failures: Vec<_> = evidence.recoveries.iter().filter_map(rule).collect();
    if failures.is_empty() { Ok(()) } else { Err(failures.join("\n    ")) }
}

/// The Linux witness lists the records in its memory just before its verdict.
fn records_last(evidence: &Evidence) -> Ruling {
    let has_listed = texts(evidence).any(|text| text.starts_with("ok witness"));
    let listed = texts(evidence).filter_map(|text| hex_words(text.strip_prefix("record ")?));
    let in_memory: FxHashSet<_> =
        listed.map(|[number, payload, stamp]| Record { number, payload, stamp }).collect();
    let mut offered = None;
    for entry in evidence.entries {
        match entry.event {
            Event::Offered(record) => offered = Some(record),
            Event::Confirmed(record) => {
                if offered.take() != Some(Record { stamp: 0, ..record }) {
                    return Err(format!("this answers no offer: {entry}"));
                }
                if has_listed && !in_memory.contains(&record) {
                    return Err(format!("this is not in the guest's memory: {entry}"));
                }
                let start = record.number as usize * SECTOR_BYTES;
                let on_disk = evidence.disk.map(|disk| disk.get(start..).and_then(Record::from_bytes));
                if let Some(found) = on_disk.filter(|&found| found != Some(record)) {
                    return Err(format!("the disk has {found:?} in place of {entry}"));
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// The toy guest starts each block with its number and a version, and announces each version that it has flushed.
fn flushed_blocks_last(evidence: &Evidence) -> Ruling {
    let flushed =
        texts(evidence).filter_map(|text| text.strip_prefix("flushed version=")?.parse::<u64>().ok()).max();
    let (Some(flushed), Some(disk)) = (flushed, evidence.disk) else { return Ok(()) };
    for block in 0..TOY_DISK_BLOCKS {
        let words = disk.get(block as usize * BLOCK_BYTES..).unwrap_or_default().as_chunks().0;
        let header: Vec<u64> = words.iter().take(2).copied().map(u64::from_le_bytes).collect();
        if !matches!(header[..], [number, version] if number == block && version >= flushed) {
            return Err(format!("version {flushed} was flushed, but block {block} begins with {header:?}"));
        }
    }
    Ok(())
}

fn texts<'a>(evidence: &Evidence<'a>) -> impl Iterator<Item = &'a str> {
    evidence.entries.iter().filter_map(|entry| Some(entry.sealed()?.text))
}
