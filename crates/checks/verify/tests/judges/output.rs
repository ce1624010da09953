//! The judges of output and input, on made-up histories.

use super::*;

#[test]
fn an_honest_run_breaks_nothing() {
    let mut story = Story::default();
    story.all_work().then(Event::Sent(b'q')).hears(b'q').prints("ok race").then(Event::ClientExited(Some(0)));
    assert_eq!(story.broken(), []);
}

#[test]
fn a_line_that_was_rolled_back_is_caught() {
    let mut story = Story::default();
    let commit = story.all_work().guest;
    story.prints("pulse cpu=0").guest = Guest { time: 100, ..commit };
    assert_eq!(story.all_work().broken(), [Check::Output]);
}

#[test]
fn a_lost_repeated_or_garbled_line_is_caught() {
    let spoilers: [fn(&mut Vec<Entry>); 3] = [
        |entries| drop(entries.remove(1)),
        |entries| entries.insert(1, entries[1].clone()),
        |entries| entries[1].event = Event::Line("pulse cp".into()),
    ];
    for spoil in spoilers {
        let mut story = Story::default();
        spoil(&mut story.all_work().all_work().entries);
        assert_eq!(story.broken(), [Check::Output]);
    }
}

#[test]
fn input_that_is_lost_repeated_or_reordered_is_caught() {
    for heard in [&b"B"[..], b"AA", b"BA", b"ABB"] {
        let mut story = Story::default();
        story.then(Event::Sent(b'A')).then(Event::Sent(b'B'));
        heard.iter().for_each(|&byte| _ = story.hears(byte));
        assert_eq!(story.all_work().broken(), [Check::Input]);
    }
}

#[test]
fn a_clock_that_steps_back_is_caught() {
    let mut story = Story::default();
    story.all_work().guest.time = 0;
    assert_eq!(story.all_work().broken(), [Check::Time]);
}

#[test]
fn the_guests_verdict_is_needed_and_heeded() {
    assert_eq!(Story::default().prints("WRONG interrupts").broken(), [Check::Guest]);
    assert_eq!(Story::default().all_work().then(Event::ClientExited(Some(0))).broken(), [Check::Guest]);
}
