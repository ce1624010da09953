//! Where a booting kernel runs, how its fills are noticed, and how its idle vCPUs doze.

use spanvm_policy::{BootSteering, Cpu, Doze, Filler, Fills, Offer, Tally, WINDOW_TICKS};
use spanvm_units::{GuestTime, NodeId, PageNumber, VcpuId};

const FIRST: NodeId = NodeId(1);
const ROOMIEST: NodeId = NodeId(2);
const NONE: Fills = Fills { vcpus: 0, pages: 0 };
const SIDE_BY_SIDE: Fills = Fills { vcpus: 10, pages: 5000 };
const SECOND: u64 = GuestTime::TICKS_PER_SECOND;

fn booting() -> Tally {
    Tally {
        elapsed: WINDOW_TICKS,
        expects_programs: true,
        offer: Some(Offer { cores: 3, room_pages: 200_000, node: ROOMIEST }),
        devices_offer: Some(Offer { cores: 3, room_pages: 100_000, node: FIRST }),
        ..Tally::default()
    }
}

#[test]
fn a_large_kernel_is_gathered_but_while_it_fills_and_is_let_go_with_its_first_program() {
    let mut steering = BootSteering::default();
    let advice = [NONE, SIDE_BY_SIDE, SIDE_BY_SIDE, NONE, SIDE_BY_SIDE, NONE, NONE, NONE, NONE, NONE, NONE]
        .map(|fills| steering.handle_epoch(&booting(), fills, 384).unwrap());
    let gathered = Some(FIRST);
    assert_eq!(advice, [gathered, gathered, None, None, None, None, None, None, None, gathered, gathered]);
    assert_eq!(steering.handle_epoch(&Tally { has_booted: true, ..booting() }, SIDE_BY_SIDE, 384), None);
    assert!(!steering.is_filling());
}

#[test]
fn a_lone_filler_moves_nothing() {
    let mut steering = BootSteering::default();
    for _ in 0..100 {
        assert_eq!(
            steering.handle_epoch(&booting(), Fills { vcpus: 1, pages: 5000 }, 384),
            Some(Some(FIRST))
        );
    }
}

#[test]
fn nothing_moves_while_more_and_more_vcpus_begin_to_fill() {
    let mut steering = BootSteering::default();
    let advice = [5, 20, 64, 64]
        .map(|vcpus| steering.handle_epoch(&booting(), Fills { vcpus, pages: 9000 }, 384).unwrap());
    assert_eq!(advice, [Some(FIRST), Some(FIRST), Some(FIRST), None]);
}

#[test]
fn few_vcpus_are_steered_only_once_they_have_filled_much() {
    let mut steering = BootSteering::default();
    let advice = [NONE, SIDE_BY_SIDE, SIDE_BY_SIDE].map(|fills| steering.handle_epoch(&booting(), fills, 20));
    assert_eq!(advice, [None, None, Some(None)]);
}

#[test]
fn a_first_node_with_little_room_is_passed_over_and_no_offer_is_no_advice() {
    let devices_offer = Some(Offer { cores: 3, room_pages: 1000, node: FIRST });
    let mut steering = BootSteering::default();
    assert_eq!(steering.handle_epoch(&Tally { devices_offer, ..booting() }, NONE, 384), Some(Some(ROOMIEST)));
    assert_eq!(steering.handle_epoch(&Tally { offer: None, ..booting() }, NONE, 384), None);
}

#[test]
fn a_run_outlasts_writes_elsewhere_and_scattered_writes_are_no_fill() {
    let (mut filler, mut scatterer) = (Filler::default(), Filler::default());
    for number in 0..108 {
        filler.handle_write(PageNumber(1000 + number));
        if number > 2 {
            filler.handle_write(PageNumber(5000 + 7 * number));
        }
        scatterer.handle_write(PageNumber(5000 + 7 * number));
    }
    assert_eq!([filler.take_pages(), filler.take_pages(), scatterer.take_pages()], [100, 0, 0]);
}

#[test]
fn a_rare_count_is_delegated_but_a_burst_and_a_hopeless_one_fetch_the_page() {
    let mut filler = Filler::default();
    let mut delegates = |retired| filler.delegates(Cpu { retired, ..Cpu::default() }, false);
    assert_eq!([10_000, 50_000, 50_200, 250_000].map(&mut delegates), [true, true, false, true]);
    assert_eq!((0..5000).filter(|_| delegates(900_000)).count(), 1024);
}

#[test]
fn among_many_nodes_a_loop_delegates_its_count_but_no_other_write() {
    let mut filler = Filler::default();
    let mut delegates = |retired, pc| filler.delegates(Cpu { retired, pc, ..Cpu::default() }, true);
    assert!((0..100).all(|lap| delegates(10_000 + 200 * lap, 8)));
    assert!(!delegates(30_000, 16));
}

#[test]
fn an_idle_vcpu_dozes_longer_each_time_until_it_is_interrupted() {
    let (now, mut doze) = (GuestTime(SECOND), Doze::default());
    let cpu = Cpu { id: VcpuId(9), timer: Some(GuestTime(now.0 + SECOND / 100)), ..Cpu::default() };
    doze.handle_interrupt();
    let milliseconds = [(); 13].map(|()| {
        doze.handle_idle(cpu, 384, true, now);
        (doze.until(cpu).unwrap().0 - now.0) / (SECOND / 1000)
    });
    assert_eq!(milliseconds, [1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2000, 2000]);
    assert_eq!(doze.until(Cpu { is_called: true, ..cpu }), None);
    doze.handle_interrupt();
    assert_eq!(doze.until(cpu), None);
}

#[test]
fn the_first_vcpu_a_distant_timer_a_small_guest_and_a_booted_one_never_doze() {
    let cpu = Cpu { id: VcpuId(9), timer: Some(GuestTime(0)), ..Cpu::default() };
    let (first, sleeper) = (Cpu { id: VcpuId(0), ..cpu }, Cpu { timer: Some(GuestTime(SECOND)), ..cpu });
    for (cpu, vcpus, is_booting) in
        [(first, 384, true), (sleeper, 384, true), (cpu, 20, true), (cpu, 384, false)]
    {
        let mut doze = Doze::default();
        doze.handle_idle(cpu, vcpus, is_booting, GuestTime(0));
        assert_eq!(doze.until(cpu), None);
    }
}
