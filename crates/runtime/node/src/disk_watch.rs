//! What a node tells the log of the disks, and the disks of the log.
//!
//! A bad disk costs a replica, and never its node, whose memory is sound. The primary tells of replicas that are sealed or
//! have failed. A node tells of its own disk when that lags or hangs, and when it is fit for a replica again.
//!
//! That takes seconds, which a loss cannot spare. So while a member is late every node tests its disk, and the failover passes
//! over those that are in doubt. A doubt costs neither a view nor a copy, so a disk that is only busy may raise one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use spanvm_capacity::free_disk_bytes;
use spanvm_disk::Health;
use spanvm_units::{DiskNews, MIN_COPIES, NodeId, Replica, Ruling, ViewId};

use crate::guest::Guest;
use crate::node::Node;

const INTERVAL: Duration = Duration::from_millis(50);
/// Long enough for a disk's thread to show that it was only paused, with the whole process.
const NOTICE: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_BYTES: usize = 1 << 20;
/// How long a bad disk is left alone. It doubles, since each try of a disk that only seems mended costs a view.
const FIRST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(600);
/// A rest is cut short when writes wait for the disk or a loss is expected, unless that was tried so recently, and in vain.
const RELAPSE: Duration = Duration::from_secs(30);

/// Carries news both ways. It touches no file.
pub(crate) fn relay(node: &Node) {
    let (mut stalled_since, mut lagging_since, mut expected_loss) = (None, None, false);
    loop {
        sleep(INTERVAL);
        let Some((_, guest)) = node.guest() else { continue };
        let (ruling, disks) = (guest.ruling(), guest.disks());
        let is_stalled = matches!(disks.health(), Health::Stalled(_));
        let is_hung = has_lasted(&mut stalled_since, is_stalled) || disks.holds_up_failover();
        let lags = has_lasted(&mut lagging_since, disks.is_lagging());
        if (is_hung || lags) && !ruling.bad_disks.contains(&node.me.id) {
            let news = if is_hung { DiskNews::Failed } else { DiskNews::Lagging };
            guest.report_disk(ruling.view, node.me.id, news);
        }
        let expects_loss = guest.expects_loss();
        if expects_loss && !expected_loss {
            disks.begin_test();
        }
        expected_loss = expects_loss;
        guest.set_disk_in_doubt(disks.is_in_doubt());
        disks.handle_ruling(ruling);
        let (view, news) = disks.news();
        news.into_iter().for_each(|(about, news)| guest.report_disk(view, about, news));
    }
}

/// Whether something that `holds` now has done so at every look for a [`NOTICE`].
fn has_lasted(since: &mut Option<Instant>, holds: bool) -> bool {
    *since = since.or(Some(Instant::now())).filter(|_| holds);
    since.is_some_and(|since| since.elapsed() > NOTICE)
}

/// Tells the log when this node's bad disk works again. It may hang with that disk.
pub(crate) fn watch_for_mending(node: &Node) {
    let is_bad = || node.guest().filter(|(_, guest)| guest.ruling().bad_disks.contains(&node.me.id));
    let is_needed = |may_cost_a_view| {
        node.guest().is_some_and(|(_, guest)| is_needed(&guest.ruling(), node.me.id, may_cost_a_view))
    };
    let expects_loss = || node.guest().is_some_and(|(_, guest)| guest.expects_loss());
    let (mut rest, mut cut_for_need, mut cut_for_loss) = (Duration::ZERO, None::<Instant>, None::<Instant>);
    loop {
        let mended_at = Instant::now();
        while is_bad().is_none() {
            sleep(PROBE_INTERVAL);
        }
        rest = next_rest(rest, mended_at.elapsed());
        let began = Instant::now();
        let may_cut = |last: Option<Instant>| last.is_none_or(|at| began - at > RELAPSE);
        while began.elapsed() < rest {
            if began.elapsed() > FIRST_REST && is_needed(may_cut(cut_for_need)) {
                cut_for_need = Some(Instant::now());
                break;
            } else if may_cut(cut_for_loss) && expects_loss() {
                cut_for_loss = Some(Instant::now());
                break;
            }
            sleep(INTERVAL);
        }
        while let Some((_, guest)) = is_bad() {
            if is_fit(node, &guest) {
                let bad_in = || is_bad().map(|(_, guest)| guest.ruling().view);
                repeat_within_view(bad_in, |view| guest.report_disk(view, node.me.id, DiskNews::Mended));
                break;
            }
            sleep(PROBE_INTERVAL);
        }
    }
}

/// A disk that has been good for as long as any rest has made up for its past.
pub(crate) fn next_rest(last: Duration, good_for: Duration) -> Duration {
    if good_for >= LONGEST_REST { FIRST_REST } else { (2 * last).clamp(FIRST_REST, LONGEST_REST) }
}

/// Repeats a report for a while, since the log may be between leaders. A disk that is bad in a later view may have failed anew.
fn repeat_within_view(bad_in: impl Fn() -> Option<ViewId>, report: impl Fn(ViewId)) {
    let (first, began) = (bad_in(), Instant::now());
    while let Some(view) = first.filter(|_| bad_in() == first)
        && began.elapsed() < 2 * PROBE_INTERVAL
    {
        report(view);
        sleep(INTERVAL);
    }
}

/// Whether the guest lacks a second good copy that nobody is filling. It costs no view to try a disk that has kept its copy.
fn is_needed(ruling: &Ruling, me: NodeId, may_cost_a_view: bool) -> bool {
    let is_good = |replica: &&Replica| !ruling.bad_disks.contains(&replica.node);
    ruling.replicas.iter().filter(is_good).count() < MIN_COPIES
        && (may_cost_a_view || ruling.replicas.iter().any(|it| it.node == me))
}

fn is_fit(node: &Node, guest: &Guest) -> bool {
    let has_copy = guest.ruling().replicas.iter().any(|replica| replica.node == node.me.id);
    let copy_bytes = guest.disks().copy_bytes();
    let needed = (copy_bytes + copy_bytes / 8).max(node.room_for_replica.load(Relaxed));
    let has_room = || has_copy || free_disk_bytes(&node.folder().0).is_none_or(|free| free >= needed);
    guest.disks().is_answering() && has_room() && probe(&node.folder().0.join("probe")).is_ok()
}

pub(crate) fn probe(path: &Path) -> io::Result<()> {
    let mut file = File::create(path)?;
    fs::remove_file(path)?;
    file.write_all(&vec![1; PROBE_BYTES])?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn rest_grows_with_each_relapse_and_comes_down_after_a_good_spell() {
        let rests = std::iter::successors(Some(Duration::ZERO), |&last| Some(next_rest(last, RELAPSE)));
        assert!(rests.skip(1).take(9).map(|it| it.as_secs()).eq([5, 10, 20, 40, 80, 160, 320, 600, 600]));
        assert_eq!(next_rest(LONGEST_REST, LONGEST_REST), FIRST_REST);
    }

    #[test]
    fn disk_that_fails_again_at_once_is_not_called_mended_again() {
        // Each report that is heard brings a view with a new copy, which fails before the node looks again.
        let (first, view) = (ViewId(1), Cell::new(ViewId(1)));
        repeat_within_view(|| Some(view.get()), |told| view.set(told.next()));
        assert!(view.get() <= first.next(), "{}", view.get());
    }
}
