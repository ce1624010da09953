//! The flags that say how many losses a guest should survive.

use clap::{Args, ValueEnum, value_parser};
use spanvm_client::{Parities, Protection};

#[derive(Args, Clone, Copy, Debug)]
pub struct Survival {
    /// Refuse to run without a second parity, as is the default on five nodes or more
    #[arg(long, conflicts_with = "no_protect")]
    second_parity: bool,
    /// Keep one parity, and so survive only one loss at a time
    #[arg(long, conflicts_with_all = ["no_protect", "second_parity", "evict_after"])]
    one_parity: bool,
    /// How long two silent nodes freeze the guest before the rest go on without them [default: never]
    #[arg(long, value_name = "SECONDS|never", value_parser = value_parser!(Patience), conflicts_with = "no_protect")]
    evict_after: Option<Patience>,
    /// Let output leave although one more loss would take the state behind it
    #[arg(long, conflicts_with = "no_protect")]
    unprotected_output: bool,
    /// Whether the nodes keep a log from which the guest resumes after all have lost power
    #[arg(long, value_enum, default_value_t)]
    durable: Durable,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, ValueEnum)]
enum Durable {
    /// On a cluster whose folders have the room, and for as long as their disks work
    Auto,
    /// Refuse to run without it, and hold output while two disks are bad
    Always,
    /// Keep none
    // A log gains a guest that outlives a power cut of the rack, or more losses than its parities cover, with nothing taken back. It is
    // off because a fill is then bound by the disk, and its cost to the main job has been timed too seldom. Turn it on for a job whose
    // lost hours would cost more than a tenth of its time, on servers with fast disks: see journal/lapsing-logs.md.
    #[default]
    Never,
}

/// A number of seconds, or none for `never`.
#[derive(Clone, Copy, Debug)]
struct Patience(Option<u32>);

impl Survival {
    pub fn protection(self) -> Protection {
        let Self { second_parity, one_parity, evict_after, unprotected_output, durable } = self;
        let parities = match (second_parity, one_parity) {
            (true, _) => Parities::Two,
            (_, true) => Parities::One,
            _ => Parities::ByNodes,
        };
        Protection {
            parities,
            evict_after_s: evict_after.and_then(|patience| patience.0),
            unprotected_output,
            durable: match durable {
                Durable::Auto => spanvm_client::Durable::Auto,
                Durable::Always => spanvm_client::Durable::Always,
                Durable::Never => spanvm_client::Durable::Never,
            },
        }
    }
}

impl std::str::FromStr for Patience {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let seconds = (text != "never").then(|| text.parse()).transpose();
        seconds.map(Self).map_err(|_| "expected a whole number of seconds, or `never`")
    }
}
