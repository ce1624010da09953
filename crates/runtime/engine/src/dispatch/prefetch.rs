//! Following policy's advice to request pages before a vCPU misses them.
//!
//! A guess becomes a request like any other, so a wrong one costs time and nothing else.

use std::time::Duration;

use spanvm_cpu::Want;
use spanvm_policy::{Grain, Guess, Heuristic, Hint, History, Lookahead, WorkingSetAdvice};
use spanvm_profile::Count;
use spanvm_units::{Access, LineNumber, NodeId, PageNumber};

use super::{Dispatcher, Worker};
use crate::backend::{Backend, Presence, Survey};
use crate::vcpus::VcpuState;
use crate::wire::{Message, Refused};

/// More would flood the lanes, for a guess.
const MOST_PAGES_PER_PASS: usize = 128;

/// Prefetches what runahead wants of the pages that should come whole, and returns the lines that it wants of the others.
pub(super) fn sort_by_grain(guest: &Dispatcher, wanted: &[Want]) -> Vec<(LineNumber, Access)> {
    let (node, grains) = (&guest.node, &guest.node.policy.grains);
    for want in wanted {
        if let Want::Line(line, Access::Write) = want {
            node.rents_to_write(line.page());
        }
    }
    let (mut lines, mut last_page, mut pages) = (Vec::with_capacity(wanted.len()), None, 0);
    for &want in wanted {
        let guess = match want {
            Want::Line(line, access) if node.is_ram(line.page()) && grains.of(line.page()) == Grain::Line => {
                lines.push((line, access));
                continue;
            }
            Want::Line(line, access) => (line.page(), access),
            Want::Page(page, access) => (page, access),
        };
        if last_page.replace(guess) != Some(guess) && pages < MOST_PAGES_PER_PASS {
            pages += usize::from(prefetch(guest, guess));
        }
    }
    node.count(Count::RunaheadPages, pages as u64);
    lines
}

/// Whether a page is RAM, and is to be fetched by the line.
pub(super) fn is_rented(guest: &Dispatcher, page: PageNumber) -> bool {
    guest.node.is_ram(page) && guest.node.policy.grains.of(page) == Grain::Line
}

/// A sample of a vCPU's accesses has found it using a line. Says whether the page should be used whole.
pub(super) fn handle_sampled_hit(guest: &Dispatcher, history: &mut History, line: LineNumber) -> bool {
    let grains = &guest.node.policy.grains;
    if grains.on_hit(line.page(), &mut history.line_hits) {
        guest.memory(|memory| memory.prefetch((line.page(), Access::Read)));
    }
    grains.of(line.page()) == Grain::Page
}

/// Says whether the page is now on its way.
fn prefetch(guest: &Dispatcher, guess @ (page, _): Guess) -> bool {
    !guest.node.policy.is_contested(page) && request_ahead(guest, guess)
}

/// The same, even if the page is contested.
fn request_ahead(guest: &Dispatcher, guess @ (page, _): Guess) -> bool {
    guest.node.is_ram(page)
        && !guest.memory.is_leased(&guest.node, guess)
        && guest.memory(|memory| memory.prefetch(guess))
}

/// A vCPU waits for a page that has been requested.
pub(super) fn look_ahead(guest: &Dispatcher, state: &mut VcpuState, missed: Guess, worker: &mut Worker) {
    let node = &guest.node;
    match node.policy.on_wait(&mut state.history, missed, node.epoch) {
        Some(Lookahead::Stride) => follow_stride(guest, &mut state.history),
        Some(Lookahead::Runahead) if state.is_in_chunk() => {}
        Some(Lookahead::Runahead) => {
            worker.runahead =
                is_core_free(guest).then(|| node.policy.approve_runahead(state.cpu().pc)).flatten();
            worker.runahead.inspect(|_| node.cpus.fork(&state.vcpu, &mut worker.context));
        }
        None => {}
    }
}

pub(super) fn follow_stride(guest: &Dispatcher, history: &mut History) {
    let (node, is_shared) = (&guest.node, history.shares_streams());
    let request = |guess: Guess| match is_shared {
        true => !is_rented(guest, guess.0) && request_ahead(guest, guess),
        false => prefetch(guest, guess),
    };
    node.policy.prefetches(history, guest.situation(), |guess| {
        let is_leased = node.is_ram(guess.0) && guest.memory(|memory| memory.lease_for_stream(guess));
        node.count(Count::Prefetches, (!is_leased && request(guess)).into());
        !is_leased
    });
}

/// Runs ahead of the vCPU that this worker has just parked, if it should, and says whether it has.
///
/// That is a task of its own, so the vCPU's request has left by now. The vCPU is back in its slot, and any other worker
/// may run it.
pub(super) fn run_ahead(guest: &Dispatcher, worker: &mut Worker) -> bool {
    let Some(account) = worker.runahead.take().filter(|_| is_core_free(guest)) else { return false };
    let (node, began) = (&guest.node, guest.node.host_time());
    let guesses = node.cpus.run_ahead(&mut worker.context, &Surveyor(guest), node.now());
    let took = node.host_time() - began;
    node.policy.on_runahead(account, took);
    node.count(Count::RunaheadMicros, took.as_micros() as u64);
    for (page, _) in guesses.into_iter().filter(|&guess| prefetch(guest, guess)) {
        node.count(Count::RunaheadPages, 1);
        node.policy.on_runahead_request(account, page);
    }
    true
}

fn is_core_free(guest: &Dispatcher) -> bool {
    guest.guest_may_run() && guest.node.scheduler.is_slack()
}

struct Surveyor<'a>(&'a Dispatcher);

impl Survey for Surveyor<'_> {
    fn look(&self, page: PageNumber, access: Access) -> Option<Presence> {
        let node = &self.0.node;
        let (frame, would_miss) =
            node.is_ram(page).then(|| self.0.memory(|memory| memory.peek(page, access)))?;
        Some(Presence {
            frame,
            is_wanted: would_miss && node.policy.is_worth_finding((page, access), node.epoch),
        })
    }
}

pub(super) fn keep_working_set(guest: &Dispatcher, now: Duration) {
    let node = &guest.node;
    let backup = node.view.backups.get(&node.id).copied().filter(|_| node.policy.uses(Heuristic::WorkingSet));
    for advice in node.policy.working_set.on_time(now, node.id, backup, node.kernel_node()) {
        follow(guest, advice);
    }
    let ping = node.policy.working_set.poll_ping_for_chunks(now, node.policy.grains.are_far());
    if let Some((to, ping)) = backup.zip(ping) {
        node.send(to, Message::Hint(ping));
    }
}

pub(super) fn handle_hint(guest: &Dispatcher, from: NodeId, hint: Hint) -> Result<(), Refused> {
    let node = &guest.node;
    if matches!(&hint, Hint::WorkingSet(pages) if !pages.iter().all(|&(page, _)| node.is_ram(page))) {
        return Err(Refused::Misplaced("a page that is not in RAM"));
    }
    let (has_vcpus, is_host_loaded) = (node.kernel_node() == Some(node.id), node.cx.host.is_loaded());
    if let Some(advice) =
        node.policy.working_set.on_hint(node.host_time(), from, hint, has_vcpus, is_host_loaded)
    {
        follow(guest, advice);
    }
    Ok(())
}

fn follow(guest: &Dispatcher, advice: WorkingSetAdvice) {
    let node = &guest.node;
    match advice {
        WorkingSetAdvice::Send(to, hint) => node.send(to, Message::Hint(hint)),
        WorkingSetAdvice::Withdraw => {
            let withdraw = |peer| node.send(peer, Message::Hint(Hint::WorkingSet(Vec::new())));
            node.view.peers_of(node.id).for_each(withdraw)
        }
        WorkingSetAdvice::List(backup) => {
            let pages = guest.memory(|memory| memory.list_working_set());
            node.policy.working_set.on_list(pages.clone());
            node.send(backup, Message::Hint(Hint::WorkingSet(pages)));
        }
        WorkingSetAdvice::Prefetch(pages) => {
            for guess @ (page, access) in pages.into_iter().take(node.cx.pool.free_pages() / 2) {
                if access == Access::Write {
                    guest.memory(|memory| memory.expect_writes(page));
                }
                node.count(Count::WorkingSetPages, prefetch(guest, guess).into());
            }
        }
    }
}
