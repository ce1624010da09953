//! A run's life, as one state machine with no I/O.
//!
//! ```text
//! Loading ──► Started ──► Ending(status) ──► Ended
//!    │         │   ▲          ▲                ▲
//!    │         ▼   │          │                │
//!    │       Suspended ───────┘                │
//!    └─────────────────────────────────────────┘
//! ```
//!
//! The machine is given a [`Command`] and the run's record. It hands out one [`Step`] at a time, and takes what came of it, or
//! a signal, as an [`Event`]. A stage is saved before the steps that it names, and each step can be taken twice. So the machine
//! may be dropped between any two steps, as by a kill or a loss of power, and the next command finishes its work.
//!
//! Each flow is an `async fn`, from which the compiler makes the states. There is no executor: a flow only ever waits for its step.

mod attending;
mod commands;
mod ending;
mod flow;
mod step;
mod stopping;
mod suspension;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use self::flow::{Flow, Port};
pub use self::step::Leniency;
pub(crate) use self::step::{Duty, Event, Question, Roll, Step};
pub(crate) use self::stopping::{ECHO, Insistence};
use crate::Error;
use crate::record::run::{Run, StopRequest};

/// What the user wants of a run.
#[derive(Clone, Debug)]
pub(crate) enum Command {
    /// Fails if the run still needs its folder.
    CheckVacant,
    /// Makes room in the folder for the next run.
    Replace,
    /// Records a new run, and sees it to its end.
    Start,
    /// Takes over a guest whose client has gone.
    Attach,
    /// Ends a guest that has no client.
    Stop(StopRequest),
    /// Notes that the guest lives in its snapshot. Nodes that have said that it `is_saved` may have been switched off since.
    Settle { is_saved: bool },
    /// Goes on from the snapshot, unless the guest runs already. `cluster` has the nodes' addresses and keys, if those have changed.
    Resume { cluster: Option<(Vec<SocketAddr>, PathBuf)>, was_moved: bool },
    /// Writes the disk to a file, or else ends the run and writes it back.
    RecoverDisk(Option<PathBuf>, Leniency),
    /// Frees all that a run which has ended still holds.
    Remove { force: bool },
}

/// What the driver does next.
pub(crate) enum Next {
    /// It takes this step, for this record.
    Take(Step, Rc<Run>),
    /// The command is over, with this exit status.
    Exit(Result<u8, Error>),
}

pub(crate) struct Lifecycle {
    flow: Pin<Box<dyn Future<Output = Result<u8, Error>>>>,
    port: Rc<Port>,
}

impl Lifecycle {
    pub fn new(command: Command, folder: PathBuf, run: Run, now: Instant) -> Self {
        let port = Rc::<Port>::default();
        let mut flow =
            Flow { run: run.into(), folder, now: now.into(), has_never_run: false, port: port.clone() };
        let flow = async move {
            match command {
                Command::Start => return flow.start().await,
                Command::Attach => return flow.attach().await,
                Command::CheckVacant => flow.check_vacant().await?,
                Command::Replace => flow.replace().await?,
                Command::Stop(request) => flow.stop(request).await?,
                Command::Settle { is_saved } => flow.come_to_rest(is_saved).await?,
                Command::Resume { cluster, was_moved } => flow.resume(cluster, was_moved).await?,
                Command::RecoverDisk(target, leniency) => flow.recover_disk(target, leniency).await?,
                Command::Remove { force } => flow.remove(force).await?,
            }
            Ok(0)
        };
        Self { flow: Box::pin(flow), port }
    }

    /// Takes what came of the last step. The first call takes [`Event::Done`].
    pub fn handle(&mut self, event: Result<Event, Error>, now: Instant) -> Next {
        self.port.event.set(Some((event, now)));
        match self.flow.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(status) => Next::Exit(status),
            Poll::Pending => {
                let (step, run) = self.port.step.take().expect("a flow waits only for its step");
                Next::Take(step, run)
            }
        }
    }
}
