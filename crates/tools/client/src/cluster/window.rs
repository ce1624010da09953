//! Keeping the guest's console as large as the user's terminal. A serial line carries no size, so it goes by a visit.

use std::thread;

use signal_hook::consts::SIGWINCH;
use signal_hook::iterator::Signals;

use super::target::Target;
use super::visit::Visit;
use crate::host::terminal;
use crate::{Error, StateFolder, Subject};

/// A guest that `is_new` has had the size on its kernel's command line. A size that cannot be sent is no reason to stop.
pub(crate) fn follow(state: &StateFolder, is_new: bool) -> Result<(), Error> {
    let mut changes = Signals::new([SIGWINCH]).map_err(Error::host("listen for signals"))?;
    let target = Target::find(&Subject::State(state.clone()))?;
    thread::spawn(move || {
        for _ in (!is_new).then_some(SIGWINCH).into_iter().chain(changes.forever()) {
            let _ = terminal::size().map(|size| Visit::open(&target, None)?.resize_console(size));
        }
    });
    Ok(())
}
