//! Answering a scout's peek, with whatever this node has. No right changes hands, so the answer may be stale or torn.

use spanvm_cpu::Want;
use spanvm_memory::{Frame, LineFrame};
use spanvm_units::{Access, LINE_BYTES, PAGE_BYTES};

use super::lines::Lines;
use super::shard::OpenShard;
use crate::scouts::{Sight, page_of};

pub(super) fn look(shard: &OpenShard, lines: &Lines, want: Want, takes_stale: bool, sights: &mut Vec<Sight>) {
    let (OpenShard { node, home, cache, .. }, page) = (shard, page_of(want));
    let compressed = || cache.pages.is_compressed(page).then(|| cache.frame_to_read(page, None));
    if let Some(frame) = cache.pages.lookup(page, Access::Read).or_else(compressed) {
        return sights.push(sight_of(want, Some(frame)));
    } else if let Some(line) = want.line().filter(|_| node.is_gathered_here())
        && let Some(bytes) = lines.peek(line)
    {
        return sights.push(Sight::Line(line, bytes));
    } else if !node.is_home_of(page) {
        return sights.push(Sight::AtHome(want));
    }
    let Some(gathered) = node.placement().filter(|_| !takes_stale) else {
        return sights.push(sight_of(want, home.frame(page)));
    };
    let (is_remote, mut lent) = (gathered != node.id, home.writable_lines(page));
    match want {
        _ if is_remote && home.may_write(page, gathered) => sights.push(Sight::Lent(want, true)),
        Want::Line(line, _) if is_remote && lent.any(|lent| lent == line) => {
            sights.push(Sight::Lent(want, false))
        }
        Want::Line(..) => sights.push(sight_of(want, home.frame(page))),
        Want::Page(_, access) => {
            sights.extend(lent.map(|line| Sight::Lent(Want::Line(line, access), false)));
            sights.push(sight_of(want, home.frame(page)));
        }
    }
}

/// A page with no frame is zero.
fn sight_of(want: Want, frame: Option<Frame>) -> Sight {
    match want {
        Want::Line(line, _) => {
            let read = |frame| LineFrame::containing(frame, line.offset()).to_bytes();
            Sight::Line(line, frame.map_or([0; LINE_BYTES], read))
        }
        Want::Page(page, _) => {
            Sight::Page(page, Box::new(frame.map_or([0; PAGE_BYTES], Frame::to_bytes).into()))
        }
    }
}
