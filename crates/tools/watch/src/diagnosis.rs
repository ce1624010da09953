//! One line that says why a guest is no faster: how many nodes do its work, and what holds its vCPUs back most.

use std::cmp::Reverse;
use std::fmt;

use spanvm_profile::{Doing, Tally};

use crate::words::plural;

/// With fewer vCPUs at work than this, on average, a thread is alone.
const LONE_VCPUS: f64 = 1.5;

/// What is known of some stretch of time.
pub(crate) struct Diagnosis<'a> {
    /// Each node's instructions.
    pub instructions: Vec<u64>,
    pub vcpus: usize,
    pub nanos: &'a Tally<Doing>,
    /// Names the function or the page that took most of some kind of time, if that is known.
    pub culprit: &'a dyn Fn(Doing) -> Option<String>,
}

impl Diagnosis<'_> {
    /// What took most of the vCPUs' time, unless they ran for half of it or more.
    pub fn hindrance(&self) -> Option<Doing> {
        let others = self.nanos.iter().filter(|&(doing, nanos)| doing != Doing::Running && nanos > 0);
        let (doing, _) = others.max_by_key(|&(_, nanos)| nanos)?;
        (self.nanos.share(Doing::Running) < 0.5).then_some(doing)
    }

    /// The fewest nodes that together ran 95% of the instructions.
    fn working_nodes(&self) -> usize {
        let mut instructions = Vec::from_iter(self.instructions.iter().map(|&count| u128::from(count)));
        instructions.sort_by_key(|&count| Reverse(count));
        let (all, mut sum) = (instructions.iter().sum::<u128>(), 0);
        let is_needed = |count: &u128| {
            sum += count;
            (sum - count) * 100 < all * 95
        };
        instructions.into_iter().take_while(is_needed).count()
    }
}

impl fmt::Display for Diagnosis<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let at_work = self.vcpus as f64 * (1.0 - self.nanos.share(Doing::Idle));
        if self.nanos.total() == 0 || at_work < 0.25 {
            return write!(f, "the guest was idle");
        }
        write!(f, "{} of {} did the work; ", self.working_nodes(), plural(self.instructions.len(), "node"))?;
        let doing = self.hindrance().unwrap_or(Doing::Running);
        let mut did = |what| write!(f, "vCPUs {what} {:.0}% of the time", 100.0 * self.nanos.share(doing));
        match doing {
            Doing::Running => did("ran"),
            Doing::Spinning => did("spun on a lock"),
            Doing::Page => did("waited for memory"),
            Doing::Epoch => did("waited for a cut, a move or a node"),
            Doing::Fence => did("waited for TLB shootdowns"),
            Doing::Device => did("waited for devices"),
            Doing::Core => did("waited for a core"),
            Doing::Idle if at_work < LONE_VCPUS => write!(f, "one thread ran alone"),
            Doing::Idle => write!(f, "only {at_work:.0} of {} had work", plural(self.vcpus, "vCPU")),
        }?;
        (self.culprit)(doing).iter().try_for_each(|culprit| write!(f, ": {culprit}"))
    }
}

#[cfg(test)]
mod tests {
    use super::Doing::*;
    use super::*;

    fn line(instructions: &[u64], nanos: &[(Doing, u64)]) -> String {
        let (nanos, culprit) =
            (nanos.iter().copied().collect(), |doing| (doing == Spinning).then(|| "lock".into()));
        Diagnosis { instructions: instructions.into(), vcpus: 20, nanos: &nanos, culprit: &culprit }
            .to_string()
    }

    #[test]
    fn the_largest_hindrance_is_named_with_the_nodes_that_worked() {
        assert_eq!(
            line(&[1, 98, 1], &[(Running, 15), (Core, 60), (Page, 25)]),
            "1 of 3 nodes did the work; vCPUs waited for a core 60% of the time"
        );
        assert_eq!(
            line(&[u64::MAX; 3], &[(Running, 30), (Spinning, 70)]),
            "3 of 3 nodes did the work; vCPUs spun on a lock 70% of the time: lock"
        );
        assert!(line(&[5, 5], &[(Running, 60), (Page, 40)]).ends_with("vCPUs ran 60% of the time"));
    }

    #[test]
    fn idle_vcpus_mean_a_lone_thread_too_few_threads_or_no_job() {
        assert!(line(&[9, 0], &[(Running, 5), (Idle, 95)]).ends_with("one thread ran alone"));
        assert!(line(&[9, 9], &[(Running, 20), (Idle, 80)]).ends_with("only 4 of 20 vCPUs had work"));
        assert_eq!([line(&[1], &[(Idle, 100)]), line(&[], &[])], ["the guest was idle"; 2]);
    }
}
