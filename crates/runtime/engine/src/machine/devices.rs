//! Running the board, and holding back what it says to the world.
//!
//! The board is scheduled like a vCPU, and waits for pages like one. What it sends out is *released* up to
//! the mark that it had at the cut of the last committed epoch, or at once if the guest is not protected.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, fence};

use parking_lot::Mutex;
use spanvm_board::{Board, DiskOp, DiskRequest, Dma, Mark, Miss, Progress, StreamId};

use spanvm_memory::Frame;
use spanvm_planted::strikes;
use spanvm_units::{Access, GuestTime, PageNumber};

use super::Machine;
use super::pages::DEVICES;
use crate::schedule::Task;

pub(super) struct Devices {
    state: Mutex<State>,
    scheduled: AtomicBool,
    /// Pages that were granted for the board's next turn.
    pins: Mutex<Vec<PageNumber>>,
    /// Whether the world waits for something that the running epoch has done.
    output_waits: AtomicBool,
    /// Whether that is the guest's end, so that a longer epoch would gain nothing.
    halt_waits: AtomicBool,
}

struct State {
    board: Board,
    released: Mark,
    at_cut: Mark,
    next_disk_request: u64,
    alarm: Option<GuestTime>,
}

impl Devices {
    /// Devices at power-on or as of a commit, so that all their output so far is safe.
    pub fn new(board: Board) -> Self {
        let state =
            State { released: board.mark(), at_cut: board.mark(), board, next_disk_request: 0, alarm: None };
        let (scheduled, pins, output_waits, halt_waits) = Default::default();
        Self { state: Mutex::new(state), scheduled, pins, output_waits, halt_waits }
    }

    pub fn output_waits(&self) -> bool {
        self.output_waits.load(SeqCst)
    }

    pub fn halt_waits(&self) -> bool {
        self.halt_waits.load(SeqCst)
    }

    /// The board as this epoch leaves it.
    pub fn cut(&mut self) -> Board {
        (*self.output_waits.get_mut(), *self.halt_waits.get_mut()) = (false, false);
        let state = self.state.get_mut();
        state.at_cut = state.board.mark();
        state.board.clone()
    }
}

impl Machine {
    /// Lends the board, with the mark up to which its output is released, if it is on this node.
    pub fn with_board<R>(&self, use_board: impl FnOnce(&mut Board, &Mark) -> R) -> Option<R> {
        let devices = self.devices.as_ref().filter(|_| !self.is_restoring())?;
        let state = &mut *devices.state.lock();
        let result = use_board(&mut state.board, &state.released);
        self.follow_board(devices, state);
        self.schedule_devices();
        Some(result)
    }

    pub(super) fn run_devices(&self) {
        let devices = self.devices();
        let state = &mut *devices.state.lock();
        devices.scheduled.store(false, SeqCst);
        let pins = std::mem::take(&mut *devices.pins.lock());
        let input_room = |board: &Board| StreamId::ALL.map(|stream| board.input_room(stream));
        let room_before = input_room(&state.board);

        let progress = state.board.advance(&mut DeviceBus(self), self.now());
        pins.into_iter().for_each(|page| self.unpin(page));
        match progress {
            Ok(Progress::Idle) => {}
            Ok(Progress::More) => self.schedule_devices(),
            Err(Miss { page, access }) => self.handle_miss(page, access, DEVICES),
        }
        self.follow_board(devices, state);
        // The alarm may have gone off, and the deadline be the same.
        self.set_alarm(Task::Devices, &mut state.alarm, None);
        self.set_alarm(Task::Devices, &mut state.alarm, state.board.deadline());
        if input_room(&state.board) != room_before {
            self.cx.host.wake_clients();
        }
    }

    /// The epoch that was cut last has committed.
    pub(super) fn release_output(&self) {
        let Some(devices) = self.devices.as_ref().filter(|_| self.view.shape.protect) else { return };
        let state = &mut *devices.state.lock();
        if state.released != state.at_cut {
            state.released = state.at_cut.clone();
            self.follow_board(devices, state);
            self.cx.host.wake_clients();
        }
    }

    /// Passes on what the board has for vCPUs, disks and clients. Its lock keeps all of that in order.
    fn follow_board(&self, devices: &Devices, state: &mut State) {
        while let Some(event) = state.board.poll_event() {
            self.post(event.into());
        }
        let mark = state.board.mark();
        if (!self.view.shape.protect || self.releases_early()) && mark != state.released {
            state.released = mark;
            self.cx.host.wake_clients();
        } else if self.view.shape.protect && mark != state.at_cut {
            let has_just_halted =
                mark.halted && !state.at_cut.halted && !devices.halt_waits.swap(true, SeqCst);
            if !devices.output_waits.swap(true, SeqCst) || has_just_halted {
                self.cx.alarm.ring_now();
            }
        }
        for request in state.board.disk_requests(state.next_disk_request, &state.released) {
            match request.op {
                DiskOp::Write { .. } if strikes("dropped-disk-write", 10) => {
                    self.cx.host.submit_to_disks(self.view.id, &DiskRequest { op: DiskOp::Flush, ..*request })
                }
                _ => self.cx.host.submit_to_disks(self.view.id, request),
            }
            state.next_disk_request = request.id + 1;
        }
    }

    pub(super) fn schedule_devices(&self) {
        if !self.devices().scheduled.swap(true, SeqCst) {
            self.enqueue(Task::Devices, true);
        }
    }

    pub(super) fn wake_devices(&self, granted: PageNumber) {
        self.devices().pins.lock().push(granted);
        self.schedule_devices();
    }

    /// Puts the devices into a new schedule.
    pub(super) fn reschedule_devices(&mut self) {
        if let Some(devices) = &mut self.devices {
            *devices.scheduled.get_mut() = false;
            self.schedule_devices();
        }
    }

    fn devices(&self) -> &Devices {
        self.devices.as_ref().expect("the devices are on this node")
    }
}

/// Guest memory as the devices see it. They have no TLB: each access is made under the shard's lock.
struct DeviceBus<'a>(&'a Machine);

impl DeviceBus<'_> {
    fn access<R>(&self, page: PageNumber, access: Access, touch: impl FnOnce(Frame) -> R) -> Result<R, Miss> {
        let mut shard = self.0.shard(page);
        shard.holdings.access(page, access).map(touch).ok_or(Miss { page, access })
    }

    fn fenced<R>(&self, page: PageNumber, access: Access, touch: impl FnOnce(Frame) -> R) -> Result<R, Miss> {
        fence(SeqCst);
        let result = self.access(page, access, touch);
        fence(SeqCst);
        result
    }
}

impl Dma for DeviceBus<'_> {
    fn read(&mut self, page: PageNumber, offset: usize, into: &mut [u8]) -> Result<(), Miss> {
        self.access(page, Access::Read, |frame| frame.read(offset, into))
    }

    fn write(&mut self, page: PageNumber, offset: usize, from: &[u8]) -> Result<(), Miss> {
        self.access(page, Access::Write, |frame| frame.write(offset, from))
    }

    fn load_u16(&mut self, page: PageNumber, offset: usize) -> Result<u16, Miss> {
        self.fenced(page, Access::Read, |frame| frame.load::<2>(offset) as u16)
    }

    fn store_u16(&mut self, page: PageNumber, offset: usize, value: u16) -> Result<(), Miss> {
        self.fenced(page, Access::Write, |frame| frame.store::<2>(offset, value.into()))
    }
}
