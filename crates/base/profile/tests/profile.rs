//! A profile stays small, whatever the guest does, and keeps what matters.

use spanvm_profile::{Code, Doing, Profile, Sample, Target, Weight};
use spanvm_units::{PageNumber, VcpuId};

fn wait(pc: u64, page: u32) -> Sample {
    Sample {
        vcpu: VcpuId(0),
        weight: Weight::Time(Doing::Page, 10),
        code: Some(Code { pc, is_user: true, page: None }),
        target: Some(Target { page: PageNumber(page), address: Some(pc) }),
    }
}

#[test]
fn hot_page_stays_exact_among_more_cold_ones_than_fit() {
    let mut profile = Profile::default();
    for cold in 1..=200_000 {
        profile.add(wait(cold.into(), cold));
        if cold % 100 == 0 {
            profile.add(wait(0, 0));
        }
    }
    let (pages, instructions) = (profile.pages.ranked(), profile.instructions.ranked());
    assert!(pages.len() < 50_000 && instructions.len() < 50_000);
    assert_eq!((pages[0].0, pages[0].1.cost.nanos.total()), (PageNumber(0), 20_000));
    assert_eq!((instructions[0].0.pc, instructions[0].1.nanos.total()), (0, 20_000));
    assert_eq!(profile.total().nanos.total(), 2_020_000);
}

#[test]
fn page_is_blamed_on_the_instruction_with_most_of_its_misses_over_all_nodes() {
    let mut sum = Profile::default();
    for pcs in [&[64, 128, 64, 64][..], &[128], &[192, 64, 64]] {
        let mut node = Profile::default();
        pcs.iter().for_each(|&pc| node.add(wait(pc, 7)));
        sum += &node;
    }
    let (_, page) = sum.pages.ranked()[0];
    assert_eq!((page.culprit.unwrap().0.pc, page.lines), (64, 0b1110));
}
