//! The signals that a client heeds.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag::register_usize;
use signal_hook::iterator::Signals;

use crate::Error;

const HEEDED: [i32; 3] = [SIGHUP, SIGINT, SIGTERM];

/// For each heeded signal, its number once it has come.
static HEARD: OnceLock<[Arc<AtomicUsize>; 3]> = OnceLock::new();

/// From now on, a signal waits for its turn, and does not end the process before the guest is seen to.
pub(crate) fn heed_signals() -> Result<Signals, Error> {
    let failed = Error::host("listen for signals");
    let signals = Signals::new(HEEDED.into_iter().filter(|&signal| !is_ignored(signal))).map_err(&failed)?;
    for (signal, heard) in HEEDED.into_iter().zip(HEARD.get_or_init(Default::default)) {
        if !is_ignored(signal) {
            register_usize(signal, heard.clone(), signal as usize).map_err(&failed)?;
        }
    }
    Ok(signals)
}

pub(crate) fn are_heeded() -> bool {
    HEARD.get().is_some()
}

/// The signals that have come.
pub(crate) fn heard() -> impl Iterator<Item = i32> {
    HEARD.get().into_iter().flatten().map(|it| it.load(Ordering::SeqCst) as i32).filter(|&it| it != 0)
}

/// A signal must stay ignored, as a hangup is under `nohup`, and Ctrl-C for a script's job in the background.
fn is_ignored(signal: i32) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (signal - 1) & 1 == 1)
}
