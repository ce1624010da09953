//! The exit statuses that are not the command's own.

/// The exit status for spanvm's own errors.
pub const OWN_ERROR: u8 = spanvm_job::OWN_ERROR;
/// The exit status of a client whose guest is suspended: `EX_TEMPFAIL` of sysexits.h.
pub(crate) const SUSPENDED: u8 = 75;

/// What a shell reports for a command that a signal ended.
pub(crate) fn signal_status(signal: i32) -> u8 {
    128 + signal as u8
}

/// A failure of the client's own takes the place only of a success.
pub(crate) fn fail_if(has_failed: bool, status: u8) -> u8 {
    if has_failed && status == 0 { OWN_ERROR } else { status }
}
