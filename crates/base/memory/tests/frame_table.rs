//! The table of frames gives back what was put in, less what was taken away.

use spanvm_memory::{OutOfReach, Pool};
use spanvm_units::{Access, PageNumber};

/// Those of 1.5 TiB.
const PAGES: usize = 3 << 27;

#[test]
fn an_entry_keeps_its_frame_and_the_most_that_was_allowed_until_it_is_restricted() {
    let pool = Pool::new(1 << 18, None).unwrap();
    let table = pool.frame_table(PAGES).unwrap();
    for page in [0, 1, PAGES as u32 - 1].map(PageNumber) {
        let frame = pool.allocate();
        assert_eq!(table.get(page), None);
        assert_eq!(table.insert(page, frame, Access::Write), Ok(None));
        assert_eq!(table.insert(page, frame, Access::Read), Ok(Some(Access::Write)));
        assert_eq!(table.get(page), Some((frame, Access::Write)));
        assert_eq!([(); 2].map(|()| table.restrict(page, Some(Access::Read))), [true, false]);
        assert_eq!(table.get(page), Some((frame, Access::Read)));
        assert_eq!([(); 2].map(|()| table.restrict(page, None)), [true, false]);
        assert_eq!(table.get(page), None);
        assert_eq!(table.insert(page, pool.allocate(), Access::Read), Ok(None));
    }
}

#[test]
fn it_takes_only_a_small_part_of_the_budget() {
    let pool = Pool::new(1 << 18, None).unwrap();
    let (table, frame) = (pool.frame_table(PAGES).unwrap(), pool.allocate());
    let taken =
        [0, 1 << 20, 2 << 20, 1].map(|page| table.insert(PageNumber(page), frame, Access::Read).is_ok());
    assert_eq!((taken, table.get(PageNumber(2 << 20))), ([true, true, false, true], None));
}

#[test]
fn a_page_beyond_its_end_has_no_entry() {
    let pool = Pool::new(1 << 18, None).unwrap();
    let (table, page) = (pool.frame_table(PAGES).unwrap(), PageNumber(PAGES as u32));
    assert_eq!(table.insert(page, pool.allocate(), Access::Read), Err(OutOfReach));
    assert_eq!((table.get(page), table.restrict(page, None)), (None, false));
}
