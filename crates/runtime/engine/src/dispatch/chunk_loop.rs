//! Following policy's advice for a [loop of system calls](Calls), each lap of which is a chunk.
//!
//! It only changes which pages are near and for how long, which lines are peeked at and which words count as read. None of that can be wrong.

use spanvm_chunks::{Change, Proposals};
use spanvm_cpu::Exit;
use spanvm_policy::{Calls, Heuristic};
use spanvm_profile::Count;
use spanvm_units::{Access, LineNumber, PageNumber, Words};

use super::Dispatcher;
use crate::chunker::{Chunker, SIZABLE_INSTRUCTIONS, Sequel};
use crate::node::LocalNode;
use crate::vcpus::VcpuState;

/// The kernel also reads pages of which a program has used a line or two, as that of a futex, and others want those.
const LEAST_BUFFER_LINES: usize = 8;

/// The open chunk is about to commit these, if it can.
pub(super) fn note_end(node: &LocalNode, chunker: &mut Chunker, sequel: Sequel, proposals: &Proposals) {
    let Chunker { open, calls, conflicts, .. } = chunker;
    let chunk = open.as_mut().expect("a chunk is open");
    match chunk.instructions() {
        SIZABLE_INSTRUCTIONS.. => calls.handle_long_chunk(),
        1.. if sequel == Sequel::Hart && node.policy.uses(Heuristic::CallLoops) => {
            let (pages, was_looping) = (changes(proposals).map(Change::page), calls.are_looping());
            for page in calls.handle_lap(pages, chunk.hart.retired()) {
                take(node, page);
                chunk.bought.push(page);
            }
            let written = changes(proposals).filter(|change| change.writes()).map(Change::page);
            let has_turn = calls.handle_writes(written, node.host_time());
            node.count(Count::LoopTurns, has_turn.into());
            if has_turn || calls.are_looping() && !was_looping {
                conflicts.on_loop();
            }
        }
        _ => {}
    }
}

/// The vCPU's kernel has missed a page. One that its chunks have just filled or read is a buffer, however long the laps are.
pub(super) fn handle_kernel_miss(node: &LocalNode, chunker: &mut Chunker, page: PageNumber, access: Access) {
    if node.policy.uses(Heuristic::CallLoops) && chunker.lines.committed_lines(page) >= LEAST_BUFFER_LINES {
        node.count(Count::LoopPages, 1);
        node.policy.grains.on_buffer(page);
        chunker.lines.drop_page(page);
    }
    if access == Access::Write {
        handle_kernel_write(node, chunker, page);
    }
}

fn handle_kernel_write(node: &LocalNode, chunker: &mut Chunker, page: PageNumber) {
    chunker.lines.drop_page(page);
    if chunker.calls.handle_kernel_write(page) {
        take(node, page);
    }
}

/// The vCPU's own hart has been given a page to write.
pub(super) fn handle_whole_write(guest: &Dispatcher, slot: usize, calls: &mut Calls, page: PageNumber) {
    if let Some(until) = calls.handle_whole_write(page, guest.node.host_time()) {
        guest.node.policy.grains.on_turn(page);
        guest.memory(|memory| memory.keep_for_turn(page, guest.vcpus.id_in(slot), until));
    }
}

/// A slice of that hart has ended. So does its turn, unless it goes on by itself: whoever it waits for may need the pages.
pub(super) fn end_turn_if_due(guest: &Dispatcher, state: &mut VcpuState, exit: Exit) {
    let Some(chunker) = state.chunker.as_mut().filter(|chunker| chunker.calls.has_turn()) else { return };
    let misses_own = matches!(exit, Exit::Miss { page, .. } if chunker.calls.keeps(page));
    if chunker.open.is_some() || misses_own || matches!(exit, Exit::Idle | Exit::Spin) {
        chunker.calls.end_turn(guest.node.host_time());
        guest.memory(|memory| memory.end_turn(state.vcpu.id()));
    }
}

/// If one of some lines is missed in a buffer, adds the rest of that.
pub(super) fn peek_ahead(calls: &Calls, lines: &mut Vec<(LineNumber, Access)>) {
    if let Some(&(missed, Access::Read)) = lines.last().filter(|(line, _)| calls.is_buffer(line.page())) {
        let is_new = |line: &LineNumber| lines.iter().all(|(other, _)| other != line);
        let rest = Vec::from_iter(rest_of_page(missed).filter(is_new).map(|line| (line, Access::Read)));
        lines.splice(..0, rest);
    }
}

/// A lap needs a vote. If it has read from a buffer, the rest of that counts as read too, so that the holds cover the next laps.
/// Says whether that has changed the proposals.
pub(super) fn read_ahead(chunker: &mut Chunker, proposals: &Proposals) -> bool {
    let Chunker { lines, calls, conflicts, .. } = chunker;
    let mut has_changed = false;
    if !calls.are_looping() {
        return false;
    }
    for change in changes(proposals).filter(|it| calls.is_buffer(it.page()) && !it.writes()) {
        // The reading has come to the middle of a line, too.
        for line in std::iter::once(change.line()).chain(rest_of_page(change.line())) {
            if lines.cache().way_of(line).is_none() || conflicts.rights_to(line).is_some() {
                break;
            }
            lines.note_followed(line, Words::ALL, None);
            has_changed = true;
        }
    }
    has_changed
}

fn take(node: &LocalNode, page: PageNumber) {
    node.count(Count::LoopPages, 1);
    node.policy.grains.on_own(page);
}

fn changes(proposals: &Proposals) -> impl Iterator<Item = Change<'_>> {
    proposals.values().flat_map(|proposal| proposal.changes())
}

fn rest_of_page(line: LineNumber) -> impl Iterator<Item = LineNumber> {
    line.page().lines().filter(move |later| later.0 > line.0)
}
