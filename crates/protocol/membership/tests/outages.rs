//! A peer whose host is out of reach gets the time that TCP needs to repeat a keepalive twice. One that has stopped does not.

use std::time::Duration;

use spanvm_membership::{Gaps, KEEPALIVE};
use spanvm_units::NodeId;

const PEER: NodeId = NodeId(7);

/// For how many milliseconds the peer is quiet before it is overdue, if its host acknowledges nothing for the first so many.
fn overdue_after_ms(gaps: &mut Gaps, now: &mut Duration, outage_ms: u128) -> u128 {
    let mut look = |quiet_for: Duration| {
        *now += KEEPALIVE;
        gaps.handle_look(*now, |_| Some(quiet_for));
        let is_out = quiet_for.as_millis() <= outage_ms;
        gaps.handle_acknowledgments(|_| Some(if is_out { quiet_for } else { Duration::ZERO }));
        gaps.overdue()
    };
    // Long enough for earlier gaps to be forgotten.
    (0..25_000).for_each(|_| assert_eq!(look(Duration::ZERO), None));
    (1..).map(|looks| looks * KEEPALIVE).find(|&gap| look(gap) == Some(PEER)).unwrap().as_millis()
}

#[test]
fn only_a_silence_with_an_outage_gets_the_longer_limit() {
    let (mut gaps, mut now) = (Gaps::default(), Duration::ZERO);
    gaps.watch(vec![PEER]);
    for (outage_ms, limit_ms) in [(0, 400), (250, 800), (0, 400), (u128::MAX, 800), (100, 400)] {
        assert_eq!(overdue_after_ms(&mut gaps, &mut now, outage_ms), limit_ms, "{outage_ms} ms");
    }
}
