//! The moments at which a node looks at its vCPUs.
//!
//! They are random, so that nothing periodic in the guest keeps in step with them. Each look stands for the time
//! since the last, so every vCPU's samples add up to the time that has passed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use spanvm_engine::{Engine, Recording};
use spanvm_profile::{Account, Profile};
use spanvm_units::VcpuId;

/// The mean time between looks: always, and for a profile.
const SLOW_PACE: Duration = Duration::from_millis(50);
const FAST_PACE: Duration = Duration::from_millis(4);
/// On a node with many vCPUs the pace is slower, so that looking takes at most this part of one core.
const TIME_PER_LOOKING_TIME: u32 = 20;

/// The account of the vCPUs' time that is always kept.
pub(crate) struct Timesheet {
    recording: Arc<Recording>,
}

impl Timesheet {
    /// Starts a thread that lasts as long as the process.
    pub fn start(engine: Arc<Engine>) -> Self {
        let recording = Recording::of_accounts();
        let sheet = Self { recording: recording.clone() };
        let sample = move || sample(&engine, &recording, SLOW_PACE, Duration::MAX);
        thread::Builder::new().name("sampler".into()).spawn(sample).expect("the host can start a thread");
        sheet
    }

    pub fn read(&self) -> BTreeMap<VcpuId, Account> {
        self.recording.accounts()
    }
}

/// Takes a profile, on the caller's thread.
pub(crate) fn profile(engine: &Engine, duration: Duration) -> Profile {
    engine.record(|recording| sample(engine, recording, FAST_PACE, duration))
}

fn sample(engine: &Engine, recording: &Arc<Recording>, pace: Duration, duration: Duration) {
    let began = Instant::now();
    let (mut covered, mut looking) = (Duration::ZERO, Duration::ZERO);
    while covered < duration {
        thread::sleep(pace.max(looking * TIME_PER_LOOKING_TIME).mul_f64(rand::random_range(0.0..2.0)));
        let mut looked_at = covered;
        engine.sample(recording, || {
            looked_at = began.elapsed();
            looked_at - covered
        });
        covered = looked_at;
        looking = (began.elapsed() - covered).min(pace);
    }
}
