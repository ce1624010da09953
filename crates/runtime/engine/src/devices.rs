//! Running the board, and holding back what it says to the world.
//!
//! The board is scheduled like a vCPU, and waits for pages like one. What it sends out is *released* up to
//! the mark that it had at the cut of the last committed epoch, or at once if the guest is not protected. A change to a
//! disk also waits until the last snapshot is spent, since the disks are a part of it.
//!
//! A commit is not enough while one more loss would take it. All that the guest has done then waits at the [`Gate`], with no deadline:
//! streams, frames, changes to a disk, the confirmation of input and a halt. So does what the last view had committed and not yet sent.
//! A long wait [stops the guest](crate::gate_wait).
//! A client's claim shows nothing of the guest, and passes. So does the end of a guest whose disks have failed, which no repair can protect.
//! Only a change can show that they have, so changes pass while nothing but [a good disk](Gate::AwaitsDisk) is lacking.
//!
//! With a [redo log](crate::redo), a commit counts here only once it is durable. That holds for the commit that a view starts from, too.
//!
//! Its effects must happen in the order in which it made them: a line that is raised and then lowered must not arrive the
//! other way round. So they are not returned, but handed to the caller's [`Wiring`] while the board is still locked.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use spanvm_board::{Board, DiskOp, DiskRequest, Dma, Flow, Halt, Mark, Miss, Progress, StreamId};
use spanvm_membership::Gate;
use spanvm_planted::{planted, strikes};
use spanvm_policy::{Heuristic, Pressure};
use spanvm_protection::Awaited;
use spanvm_sync::{Level, Mutex};
use spanvm_units::{Epoch, GuestTime, PageNumber, output_window_bytes};
use spanvm_vcpu::VcpuMessage;

use crate::date::Date;
use crate::node::LocalNode;
use crate::scheduler::{Rank, Task};

/// The rest of the guest, as the devices see it.
pub(crate) trait Wiring: Dma {
    fn send(&mut self, message: VcpuMessage);
    /// Requests a page. [`Devices::handle_grant`] follows.
    fn request(&mut self, miss: Miss);
    fn unpin(&mut self, page: PageNumber);
}

pub(crate) struct Devices {
    state: Mutex<State>,
    is_scheduled: AtomicBool,
    /// Pages that were granted for the board's next turn.
    pins: Mutex<Vec<PageNumber>>,
    /// Whether the world waits for something that the running epoch has done.
    output_waits: AtomicBool,
    /// Whether that is a disk request or a network frame, to which the guest will get an answer.
    exchange_waits: AtomicBool,
    /// Whether it has filled a stream, or follows [a chain of such waits](Pressure).
    pressing_output_waits: AtomicBool,
    /// Whether it is part of a [stream](Flow::Stream).
    stream_waits: AtomicBool,
    /// Whether it is the guest's end, so that a longer epoch would gain nothing.
    halt_waits: AtomicBool,
    /// Whether the gate opens with a commit, for those who do not lock the board.
    awaits_commits: AtomicBool,
}

struct State {
    board: Board,
    /// The same as `committed`, while the gate is open.
    released: Mark,
    committed: Mark,
    /// The marks of later cuts, each with the first epoch that had it, while they wait for the redo log.
    undurable: VecDeque<(Epoch, Mark)>,
    /// Until the view has a durable mark, the input that had been taken when it began.
    first_input: Option<[u64; StreamId::COUNT]>,
    at_cut: Mark,
    gate: Gate,
    /// Since when the gate has been closed.
    closed_at: Option<GuestTime>,
    next_disk_request: u64,
    alarm: Option<GuestTime>,
    pressure: Pressure,
    date: Date,
}

impl Devices {
    /// Devices at power-on or as of a commit.
    pub fn new(node: &LocalNode, mut board: Board) -> Self {
        board.allow_windows(output_window_bytes(node.least_budget_bytes()));
        if node.is_protected() {
            // No later view has less. A guest with only one view has all of its room from the start, and is offered it on request.
            board.offer_ram(u64::from(node.view.shape.ram_pages) * spanvm_units::PAGE_BYTES as u64);
        }
        let (undurable, next_disk_request, alarm, pressure) = Default::default();
        let awaits_log = node.cx.redo.is_some() && !planted("undurable-view");
        let (committed, at_cut) = (if awaits_log { Mark::default() } else { board.mark() }, board.mark());
        // The last view may have confirmed this input, and a client must never see that taken back.
        let released = Mark { input: committed.input, ..Mark::default() };
        let is_open = node.view.resume.is_none() || node.view.shape.tolerance.unprotected_output;
        let gate = if is_open { Gate::Open } else { Gate::AwaitsCommit };
        let closed_at = (!is_open).then(|| node.now());
        let date = Date::as_of_commit(node);
        let mut state = State {
            board,
            released,
            committed,
            undurable,
            first_input: awaits_log.then_some(at_cut.input),
            at_cut,
            gate,
            closed_at,
            next_disk_request,
            alarm,
            pressure,
            date,
        };
        state.release();
        let (
            is_scheduled,
            pins,
            output_waits,
            exchange_waits,
            pressing_output_waits,
            stream_waits,
            halt_waits,
        ) = Default::default();
        Self {
            awaits_commits: (!is_open).into(),
            state: Mutex::new(Level::Board, state),
            is_scheduled,
            pins,
            output_waits,
            exchange_waits,
            pressing_output_waits,
            stream_waits,
            halt_waits,
        }
    }

    pub fn output_waits(&self) -> bool {
        self.output_waits.load(SeqCst)
    }

    pub fn exchange_waits(&self) -> bool {
        self.exchange_waits.load(SeqCst)
    }

    pub fn pressing_output_waits(&self) -> bool {
        self.pressing_output_waits.load(SeqCst)
    }

    /// Whether output has lately waited for one commit after another.
    pub fn is_output_pressing(&mut self, node: &LocalNode) -> bool {
        self.state.get_mut().pressure.is_pressing(node.now())
    }

    pub fn stream_waits(&self) -> bool {
        self.stream_waits.load(SeqCst)
    }

    /// Whether data has lately come fast, so that the epochs of such a chain are longer.
    pub fn is_streaming(&mut self) -> bool {
        let State { board, at_cut, .. } = self.state.get_mut();
        board.flow_since(at_cut) != Flow::Trickle
    }

    pub fn halt_waits(&self) -> bool {
        self.halt_waits.load(SeqCst)
    }

    pub fn awaits_commits(&self) -> bool {
        self.awaits_commits.load(SeqCst)
    }

    /// Whether output waits for a repair, which is then worth hurrying.
    pub fn awaits_repair(&mut self) -> bool {
        self.state.get_mut().gate == Gate::AwaitsRepair
    }

    /// Lends the board, with the mark up to which its output is released.
    pub fn with_board<R>(
        &self,
        node: &LocalNode,
        wiring: &mut impl Wiring,
        use_board: impl FnOnce(&mut Board, &Mark) -> R,
    ) -> R {
        let state = &mut *self.state.lock();
        let result = use_board(&mut state.board, &state.released);
        self.follow_board(node, state, wiring);
        self.schedule(node);
        result
    }

    /// Gives the board its turn.
    pub fn run(&self, node: &LocalNode, wiring: &mut impl Wiring) {
        let state = &mut *self.state.lock();
        self.is_scheduled.store(false, SeqCst);
        let pins = std::mem::take(&mut *self.pins.lock());
        let for_client =
            |board: &Board| (StreamId::ALL.map(|it| board.input_room(it)), board.fs_requests_made());
        let before = for_client(&state.board);

        state.excuse_client();
        state.date.catch_up(node, &mut state.board);
        let progress = state.board.advance(wiring, node.now());
        pins.into_iter().for_each(|page| wiring.unpin(page));
        match progress {
            Ok(Progress::Idle) => {}
            Ok(Progress::More) => self.schedule(node),
            Err(miss) => wiring.request(miss),
        }
        self.follow_board(node, state, wiring);
        // The alarm may have gone off, and the deadline be the same.
        node.set_alarm(Task::Devices, &mut state.alarm, None);
        node.set_alarm(Task::Devices, &mut state.alarm, state.board.deadline());
        if for_client(&state.board) != before {
            node.cx.host.wake_clients();
        }
    }

    pub fn schedule(&self, node: &LocalNode) {
        if !self.is_scheduled.swap(true, SeqCst) {
            node.enqueue(Task::Devices, Rank::Pinning);
        }
    }

    /// The node has a new scheduler.
    pub fn reschedule(&mut self, node: &LocalNode) {
        *self.is_scheduled.get_mut() = false;
        self.schedule(node);
    }

    /// A page that the board has requested is here, and pinned.
    pub fn handle_grant(&self, node: &LocalNode, page: PageNumber) {
        self.pins.lock().push(page);
        self.schedule(node);
    }

    /// The board as this epoch leaves it.
    pub fn cut(&mut self, node: &LocalNode) -> Board {
        (
            self.output_waits,
            self.exchange_waits,
            self.pressing_output_waits,
            self.stream_waits,
            self.halt_waits,
        ) = Default::default();
        let state = self.state.get_mut();
        state.date.catch_up(node, &mut state.board);
        state.at_cut = state.board.mark();
        state.board.save()
    }

    /// The epoch that was cut last has committed, so its output may leave.
    pub fn commit(&self, node: &LocalNode, epoch: Epoch, wiring: &mut impl Wiring) {
        let state = &mut *self.state.lock();
        state.pressure.on_commit(epoch, node.now());
        if node.is_protected() && (node.cx.redo.is_none() || planted("unsynced-output")) {
            state.committed = state.at_cut.clone();
            (state.undurable, state.first_input) = Default::default();
            self.release(node, state, wiring);
        }
    }

    /// Has what the epoch that was just cut has for the world wait for the redo log, and says whether that is anything.
    pub fn await_log(&mut self, epoch: Epoch) -> bool {
        let State { undurable, committed, at_cut, first_input, .. } = self.state.get_mut();
        let last = undurable.back().map(|(_, mark)| mark).or(first_input.is_none().then_some(committed));
        let is_new = last != Some(at_cut);
        if is_new {
            undurable.push_back((epoch, at_cut.clone()));
        }
        is_new
    }

    /// Every member has synced an epoch of this view.
    pub fn handle_durable(&self, node: &LocalNode, epoch: Epoch, wiring: &mut impl Wiring) {
        let state = &mut *self.state.lock();
        while let Some((_, mark)) = state.undurable.pop_front_if(|(first, _)| *first <= epoch) {
            state.committed = mark;
        }
        if let Some(input) = state.first_input.take() {
            // The last view may have confirmed it, so it passes even a gate that is closed.
            state.released.input = if planted("unconfirmed-input") { state.released.input } else { input };
            node.cx.host.wake_clients();
        }
        self.release(node, state, wiring);
    }

    /// Whether that has yet to happen.
    pub fn awaits_first_mark(&self) -> bool {
        self.state.lock().first_input.is_some()
    }

    /// The log has said whether output may leave.
    pub fn set_gate(&self, node: &LocalNode, gate: Gate, wiring: &mut impl Wiring) {
        let state = &mut *self.state.lock();
        state.excuse_client();
        state.gate = gate;
        if gate != Gate::Open {
            state.closed_at.get_or_insert_with(|| node.now());
        } else if state.closed_at.take().is_some() {
            self.schedule(node);
        }
        self.release(node, state, wiring);
    }

    fn release(&self, node: &LocalNode, state: &mut State, wiring: &mut impl Wiring) {
        let has_moved = state.release();
        self.awaits_commits.store(matches!(state.gate, Gate::AwaitsCommit | Gate::AwaitsRepair), SeqCst);
        if has_moved {
            self.follow_board(node, state, wiring);
            node.cx.host.wake_clients();
        }
    }

    /// Passes on what the board has for vCPUs, disks and clients.
    fn follow_board(&self, node: &LocalNode, state: &mut State, wiring: &mut impl Wiring) {
        while let Some(event) = state.board.poll_event() {
            wiring.send(event.into());
        }
        let (mark, host) = (state.board.mark(), &node.cx.host);
        let releases_early = planted("early-output") || planted("no-freeze") && node.is_frozen();
        if (!node.is_protected() || releases_early) && mark != state.released {
            state.released = mark;
            host.wake_clients();
        } else if node.is_protected() && mark != state.at_cut {
            let (awaited, before) = (state.how_awaited(node, &mark), &state.at_cut);
            let is_exchange = mark.frames != before.frames || mark.disk_requests != before.disk_requests;
            let raise = |flag: &AtomicBool, is_so: bool| is_so && !flag.swap(true, SeqCst);
            if raise(&self.output_waits, true)
                | raise(&self.exchange_waits, is_exchange)
                | raise(&self.pressing_output_waits, awaited == Awaited::Pressingly)
                | raise(&self.stream_waits, awaited == Awaited::InStream)
                | raise(&self.halt_waits, mark.halted && !before.halted)
            {
                node.cx.alarm.ring_now();
            }
        }
        let may_pass =
            |request: &&DiskRequest| !request.op.is_change() || node.cx.current_snapshot().is_none();
        for request in
            state.board.disk_requests(state.next_disk_request, &state.released).take_while(may_pass)
        {
            match request.op {
                DiskOp::Write { .. } if strikes("dropped-disk-write", 10) => {
                    host.submit_to_disks(node.view.id, &DiskRequest { op: DiskOp::Flush, ..*request })
                }
                _ => host.submit_to_disks(node.view.id, request),
            }
            state.next_disk_request = request.id + 1;
        }
    }
}

impl State {
    /// A client cannot acknowledge what waits at the gate.
    fn excuse_client(&mut self) {
        self.closed_at.into_iter().for_each(|since| self.board.excuse_client(since));
    }

    /// Releases what has been committed, as far as the gate allows. Says whether that is anything new.
    fn release(&mut self) -> bool {
        let is_open = self.gate == Gate::Open || self.board.halt(&self.committed) == Some(Halt::DiskFailed);
        let passed = if is_open { &self.committed } else { &self.released };
        let Mark { disk_requests, .. } = if self.gate == Gate::AwaitsDisk { &self.committed } else { passed };
        let released = Mark { client: self.committed.client, disk_requests: *disk_requests, ..*passed };
        std::mem::replace(&mut self.released, released) != self.released
    }

    /// The running epoch has output, up to `mark`. Says how soon it should end for that.
    fn how_awaited(&mut self, node: &LocalNode, mark: &Mark) -> Awaited {
        let (is_blocked, now) = (self.board.is_stream_blocked_on_commit(&self.released), node.now());
        if node.policy.uses(Heuristic::DirtyLimit) {
            let is_waiting = is_blocked || mark.disk_requests != self.at_cut.disk_requests;
            self.pressure.on_output(node.epoch, is_waiting, mark.output.iter().sum(), now);
        }
        match (self.board.flow_since(&self.at_cut), self.pressure.is_pressing(now)) {
            _ if is_blocked => Awaited::Pressingly,
            (Flow::Due, _) | (Flow::Trickle, true) => Awaited::Pressingly,
            (Flow::Stream, _) => Awaited::InStream,
            (Flow::Trickle, false) => Awaited::InPassing,
        }
    }
}
