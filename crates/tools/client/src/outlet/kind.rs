//! The three uses of an outlet.

/// What is passed on, and to whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A job's output, to the user's target.
    Job,
    /// The console, which drops what nobody takes, to the user's target.
    Console,
    /// A detached job's output, to a log in the state folder. What is in doubt there is cut off, and written again.
    OwnLog,
}
