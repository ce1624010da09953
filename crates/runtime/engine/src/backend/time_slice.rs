//! One vCPU's time slice on a hot page.
//!
//! The vCPUs of a node that want the page run one after another, for the same number of instructions, and then wait for
//! it to come round again. That is fair, keeps the page in one core's cache, and leaves the other cores to other work.
//! A time slice ends just before an atomic instruction if it can, which is where a vCPU is least likely to hold a lock.
//!
//! It is a longer pin, and nothing else: it ends at the first miss or wait, and whenever the page is not in use.

use spanvm_cpu::{Exit, Touch};
use spanvm_units::{Access, PageNumber};

use super::GuestMemory;
use super::emulator::Core;

/// For all of a node's vCPUs together: about a millisecond and a half.
const TENURE_INSTRUCTIONS: u64 = 2_000_000;
/// A time slice runs in pieces that double, and must show after each that it still uses the page.
const FIRST_PIECE_INSTRUCTIONS: u64 = 1_000;
const LOOK_AHEAD_INSTRUCTIONS: usize = 128;

/// What a vCPU turned out to be doing with the page.
enum Use {
    /// Writing it. It has been stopped at a good place to wait.
    Dense,
    /// Waiting for it to change.
    Spinning,
    Other(Exit),
}

/// Runs one of a node's so many `vcpus`. If it must then wait for the page to come round, it seems to have missed it.
pub(super) fn run(core: &mut Core<impl GuestMemory>, page: PageNumber, vcpus: usize) -> Exit {
    let start = core.hart.retired();
    let budget = core.slice_instructions().min(TENURE_INSTRUCTIONS / vcpus as u64);
    let (ending, kept_writing) = run_pieces(core, page, start + budget.max(4 * FIRST_PIECE_INSTRUCTIONS));
    let is_wanted = core.memory().end_time_slice(page, kept_writing);
    match ending {
        Use::Other(exit) => exit,
        _ if is_wanted && core.hart.retired() > start => Exit::Miss { page, access: Access::Write },
        _ => Exit::Limit,
    }
}

/// Also says whether the vCPU kept writing the page for two whole pieces.
fn run_pieces(core: &mut Core<impl GuestMemory>, page: PageNumber, end: u64) -> (Use, bool) {
    let (mut piece, mut registers, mut kept_writing) = (FIRST_PIECE_INSTRUCTIONS, None, false);
    while piece > 0 {
        let before = core.hart.retired();
        let found = match core.execute(piece) {
            Exit::Limit if core.may_go_on() => step_to_atomic(core, page),
            Exit::Spin => step_to_touch(core, page),
            exit => Use::Other(exit),
        };
        if !matches!(found, Use::Dense) || core.hart.retired() - before < piece {
            return (found, kept_writing);
        }
        match registers.replace(core.hart.x) {
            // A lock is being tried in vain.
            Some(earlier) if earlier == core.hart.x => return (Use::Spinning, kept_writing),
            earlier => kept_writing |= earlier.is_some(),
        }
        piece = end.saturating_sub(core.hart.retired()).min(2 * piece);
    }
    (Use::Dense, kept_writing)
}

/// Steps on to the next atomic instruction on the page, or far enough to see whether the vCPU stores to it.
fn step_to_atomic(core: &mut Core<impl GuestMemory>, page: PageNumber) -> Use {
    let mut found = Use::Other(Exit::Limit);
    for _ in 0..LOOK_AHEAD_INSTRUCTIONS {
        match core.tlb.next_touch(core.hart, page) {
            Some(Touch::Atomic) => return Use::Dense,
            Some(Touch::Store) => found = Use::Dense,
            Some(Touch::Load) | None => {}
        }
        match core.step() {
            Exit::Limit if core.may_go_on() => {}
            Exit::Spin => return step_to_touch(core, page),
            exit => return Use::Other(exit),
        }
    }
    found
}

/// Steps on to see whether it is the page that the vCPU is spinning on.
fn step_to_touch(core: &mut Core<impl GuestMemory>, page: PageNumber) -> Use {
    for _ in 0..LOOK_AHEAD_INSTRUCTIONS {
        if core.tlb.next_touch(core.hart, page).is_some() {
            return Use::Spinning;
        }
        match core.step() {
            Exit::Limit if core.may_go_on() => {}
            exit => return Use::Other(exit),
        }
    }
    Use::Other(Exit::Limit)
}
