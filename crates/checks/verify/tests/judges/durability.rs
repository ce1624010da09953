//! The judge of confirmed writes, on made-up histories.

use spanvm_verify::history::Record;

use super::*;

const RECORD: Record = Record { number: 1, payload: 0xab, stamp: 7 };

fn confirmed(in_memory: &str, on_disk: Record) -> Vec<Check> {
    let disk = [vec![0; 512], on_disk.to_bytes()].concat();
    let mut story = Story { disk: Some(disk), ..Story::default() };
    story.then(Event::Offered(Record { stamp: 0, ..RECORD })).then(Event::Confirmed(RECORD));
    story.prints(in_memory).prints("ok witness").broken()
}

#[test]
fn a_confirmed_record_must_be_in_memory_and_on_disk() {
    assert_eq!(confirmed("record 1 ab 7", RECORD), []);
    assert_eq!(confirmed("record 0 ab 7", RECORD), [Check::Durability]);
    assert_eq!(confirmed("record 1 ab 7", Record { number: 0, payload: 0, stamp: 0 }), [Check::Durability]);
}

#[test]
fn a_record_that_was_confirmed_and_then_stored_anew_is_caught() {
    assert_eq!(confirmed("record 1 ab 8", Record { stamp: 8, ..RECORD }), [Check::Durability]);
}

#[test]
fn no_block_may_be_older_than_the_last_flush() {
    let broken = |version_of_last: u64| {
        let block = |number: u64| {
            let version = if number == 15 { version_of_last } else { 5 };
            [&number.to_le_bytes()[..], &version.to_le_bytes(), &[0; 4080]].concat()
        };
        let mut story = Story { disk: Some((0..16).flat_map(block).collect()), ..Story::default() };
        story.prints("flushed version=5").broken()
    };
    assert_eq!((broken(5), broken(6)), (vec![], vec![]));
    assert_eq!(broken(4), [Check::Durability]);
}
