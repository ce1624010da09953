//! The compact map, against a plain one.

use std::collections::BTreeMap;

use spanvm_coherence::PageMap;
use spanvm_units::PageNumber;

#[test]
fn a_page_map_agrees_with_a_plain_map_whether_pages_are_in_chunks_or_not() {
    let (mut compact, mut plain) = (PageMap::<_>::default(), BTreeMap::new());
    let mut random = 1u64;
    for step in 0..200_000u64 {
        random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        let page = PageNumber(((random >> 33) as u32 % 10_000).wrapping_sub(5000));
        assert_eq!(compact.get(&page), plain.get(&page));
        match (plain.contains_key(&page), random >> 62) {
            (false, 0) => (compact.insert(page, step), plain.insert(page, step)).0,
            (false, _) => (compact.insert_in_run(page, step), plain.insert(page, step)).0,
            (true, 0 | 1) => assert_eq!(compact.remove(&page), plain.remove(&page)),
            (true, _) => (*compact.get_mut(&page).unwrap(), *plain.get_mut(&page).unwrap()) = (step, step),
        }
        assert_eq!(compact.count(), plain.len());
    }
    assert_eq!(compact.iter().map(|(page, &value)| (page, value)).collect::<BTreeMap<_, _>>(), plain);
}
