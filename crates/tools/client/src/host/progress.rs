//! The progress bar: one line on stderr, if that is a terminal that this process has the use of.
//!
//! Those who do the work only note how far they are, and a thread of its own draws. The bar is wiped before
//! anything else is written, and is never drawn on a line that the job has begun. A process has one stderr, so
//! this state is global.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal, Write};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use rustix::process::getpgrp;
use rustix::termios::tcgetpgrp;

const FRAME: Duration = Duration::from_millis(100);
const REBUILD_INTERVAL: Duration = Duration::from_millis(500);

/// The steps that are under way, with how much is done and of how much.
static STEPS: Mutex<BTreeMap<Step, (u64, u64)>> = Mutex::new(BTreeMap::new());
/// Held while the terminal is written, which may take any time. Taken before `STEPS`.
static SCREEN: Mutex<Screen> = Mutex::new(Screen { bar: None, is_line_begun: false });

/// Something that the user waits for. Of several, the first is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Step {
    Meeting,
    Loading,
    Rebuilding,
    Booting,
    Staging,
}

struct Screen {
    bar: Option<(Step, ProgressBar)>,
    is_line_begun: bool,
}

/// Draws the bar until it is dropped.
pub(crate) struct Painter {
    _stop: Sender<()>,
}

/// Begins a step, unless it has begun.
pub(crate) fn begin(step: Step, total: u64) {
    STEPS.lock().entry(step).or_insert((0, total));
}

/// Changes how much of a step is done, if it is under way.
pub(crate) fn advance(step: Step, change: impl FnOnce(u64) -> u64) {
    STEPS.lock().entry(step).and_modify(|(done, _)| *done = change(*done));
}

pub(crate) fn end(step: Step) {
    STEPS.lock().remove(&step);
}

/// Has a step under way exactly if it has a total.
pub(crate) fn set(step: Step, total: Option<u64>) {
    total.map_or_else(|| end(step), |total| begin(step, total));
}

/// Has `write` write these bytes to the terminal, with the bar out of the way.
pub(crate) fn make_way<R>(bytes: &[u8], write: impl FnOnce() -> R) -> R {
    let mut screen = SCREEN.lock();
    screen.wipe();
    screen.is_line_begun = bytes.last().map_or(screen.is_line_begun, |&last| last != b'\n');
    write()
}

/// Has `write` write a whole line to the terminal, below any that the job has begun.
pub(crate) fn on_own_line(write: impl FnOnce()) {
    let mut screen = SCREEN.lock();
    screen.wipe();
    if std::mem::take(&mut screen.is_line_begun) {
        let _ = io::stderr().write_all(b"\n");
    }
    write();
}

impl Painter {
    /// Only the nodes know how much there is to rebuild, and `bytes_to_rebuild` asks them.
    pub fn start(bytes_to_rebuild: impl Fn() -> Option<u64> + Send + 'static) -> Self {
        let (stop, stopped) = mpsc::channel();
        if io::stderr().is_terminal() {
            thread::spawn(move || {
                while stopped.recv_timeout(FRAME) == Err(RecvTimeoutError::Timeout) {
                    SCREEN.lock().draw();
                }
            });
            thread::spawn(move || follow_rebuilds(bytes_to_rebuild));
        }
        Self { _stop: stop }
    }
}

impl Drop for Painter {
    fn drop(&mut self) {
        STEPS.lock().clear();
        SCREEN.try_lock_for(5 * FRAME).iter_mut().for_each(|screen| screen.wipe());
    }
}

/// The most that has been left counts as the whole.
fn follow_rebuilds(bytes_left: impl Fn() -> Option<u64>) -> ! {
    loop {
        thread::sleep(REBUILD_INTERVAL);
        let is_rebuilding = STEPS.lock().contains_key(&Step::Rebuilding);
        if let Some(left) = is_rebuilding.then(&bytes_left).flatten() {
            STEPS.lock().entry(Step::Rebuilding).and_modify(|(done, total)| {
                *total = left.max(*total);
                *done = *total - left;
            });
        }
    }
}

impl Screen {
    fn draw(&mut self) {
        let is_ours = !self.is_line_begun && tcgetpgrp(io::stderr()) == Ok(getpgrp());
        let first = STEPS.lock().first_key_value().map(|(&step, &progress)| (step, progress));
        let Some((step, (done, total))) = first.filter(|_| is_ours) else { return self.wipe() };
        if self.bar.as_ref().is_some_and(|&(shown, _)| shown != step) {
            self.wipe();
        }
        let (_, bar) =
            self.bar.get_or_insert_with(|| (step, ProgressBar::new(total).with_style(step.style())));
        bar.update(|state| {
            state.set_len(total.max(1));
            state.set_pos(done.min(total));
        });
    }

    fn wipe(&mut self) {
        self.bar.take().into_iter().for_each(|(_, bar)| bar.finish_and_clear());
    }
}

impl Step {
    fn style(self) -> ProgressStyle {
        let template = match self {
            Self::Meeting => "spanvm: meeting the nodes {bar:30} {pos} of {len}",
            Self::Loading => "spanvm: loading the disks {bar:30} {bytes} of {total_bytes}",
            Self::Rebuilding => "spanvm: rebuilding protection {bar:30} {percent}%",
            Self::Booting => "spanvm: booting {spinner} {elapsed}",
            Self::Staging => "spanvm: staging the inputs {bar:30} {bytes} of {total_bytes}",
        };
        ProgressStyle::with_template(template).expect("the template is well formed")
    }
}
