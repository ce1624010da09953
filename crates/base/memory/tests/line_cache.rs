//! The cache of lines, as its owner sees it.

use spanvm_memory::{LineCache, Marks, SetFull};
use spanvm_units::Access::{Read, Write};
use spanvm_units::LineNumber;

#[test]
fn a_line_is_found_only_with_the_rights_that_it_has() {
    let (cache, line) = (LineCache::new(100).unwrap(), LineNumber(0));
    let hits = || [Read, Write].map(|access| cache.hit(line, access).is_some());
    assert_eq!(hits(), [false, false]);
    cache.reserve(line).unwrap();
    cache.fill(line, &[7; 64]);
    assert_eq!(hits(), [false, false]);
    cache.grant(line, Read);
    assert_eq!(hits(), [true, false]);
    assert_eq!(cache.take_marks(line), Marks { is_used: true, is_written: false });
    cache.grant(line, Write);
    cache.hit(line, Write).unwrap().write(&[8; 64]);
    cache.restrict(line, Some(Read));
    assert_eq!(hits(), [true, false]);
    cache.restrict(line, None);
    assert_eq!(hits(), [false, false]);
    assert_eq!((cache.read(line), cache.take_marks(line).is_written), ([8; 64], true));
    cache.release(line);
    assert_eq!(cache.lines().count(), 0);
}

#[test]
fn a_full_set_offers_its_oldest_line_that_has_rights() {
    let cache = LineCache::new(1).unwrap();
    let ways = cache.capacity() as u64;
    (0..ways).for_each(|number| cache.reserve(LineNumber(number)).unwrap());
    assert_eq!(cache.reserve(LineNumber(ways)), Err(SetFull { victim: None }));
    (0..ways).for_each(|number| cache.grant(LineNumber(number), Read));
    for new in (ways..1000).map(LineNumber) {
        let oldest = LineNumber(new.0 - ways);
        assert_eq!(cache.reserve(new), Err(SetFull { victim: Some(oldest) }));
        cache.restrict(oldest, None);
        cache.release(oldest);
        cache.reserve(new).unwrap();
        cache.grant(new, Read);
    }
}

#[test]
fn threads_that_race_for_one_set_never_share_a_way() {
    let cache = &LineCache::new(1).unwrap();
    std::thread::scope(|scope| {
        for number in 0..4 {
            scope.spawn(move || {
                let line = LineNumber(number.into());
                for _ in 0..100_000 {
                    if cache.reserve(line).is_ok() {
                        cache.fill(line, &[number; 64]);
                        assert_eq!(cache.read(line), [number; 64]);
                        cache.release(line);
                    }
                }
            });
        }
    });
}
