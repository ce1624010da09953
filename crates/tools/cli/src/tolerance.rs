//! The flags that say how many losses a guest should survive.

use clap::{Args, value_parser};
use spanvm_client::Tolerance;

#[derive(Args, Clone, Copy, Debug)]
pub struct Survival {
    /// Survive the loss of any two nodes, not only of one, which takes five nodes and RAM for a second parity
    #[arg(long, conflicts_with = "no_protect")]
    second_parity: bool,
    /// How long two silent nodes freeze the guest before the rest go on without them [default: never]
    #[arg(long, value_name = "SECONDS|never", value_parser = value_parser!(Patience), requires = "second_parity")]
    evict_after: Option<Patience>,
    /// Let output leave although one more loss would take the state behind it
    #[arg(long, requires = "second_parity")]
    unprotected_output: bool,
}

/// A number of seconds, or none for `never`.
#[derive(Clone, Copy, Debug)]
struct Patience(Option<u32>);

impl Survival {
    pub fn tolerance(self) -> Tolerance {
        let Self { second_parity, evict_after, unprotected_output } = self;
        let evict_after_s = evict_after.and_then(|patience| patience.0);
        if second_parity {
            Tolerance::TwoLosses { evict_after_s, unprotected_output }
        } else {
            Tolerance::OneLoss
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
