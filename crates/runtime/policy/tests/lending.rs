//! When harts are lent, and when they are called back, on a made-up clock.

use spanvm_policy::{Attendance, Cpu, Crowd, Ending, Lending, Offer, Outings, Policy, Switches, Tally};
use spanvm_units::{GuestTime, NodeId, PageNumber, VcpuId};

const MICROSECOND: u64 = GuestTime::TICKS_PER_SECOND / 1_000_000;

/// The threads of one program, on a kernel's node with two cores.
struct Threads {
    crowd: Crowd,
    harts: Vec<(Cpu, Outings)>,
    micros: u64,
    next_page: u32,
}

/// What ends each of their slices, and takes 100 µs.
#[derive(Clone, Copy, PartialEq)]
enum Stop {
    Nothing,
    Trap,
    NewPage,
    SharedPage,
}

impl Threads {
    fn new(count: u16) -> Self {
        let crowd = Crowd::new(Lending::Adaptive, 2);
        (0..count).for_each(|_| crowd.on_change(&mut Attendance::Idle, Attendance::Awake));
        let hart =
            |id| (Cpu { id: VcpuId(id), space: 7, is_user: true, ..Cpu::default() }, Outings::default());
        Self { crowd, harts: (0..count).map(hart).collect(), micros: 0, next_page: 0 }
    }

    /// Runs slices of so many microseconds for so many milliseconds, and returns how many harts are then lent.
    fn run(&mut self, millis: u64, slice_micros: u64, stop: Stop) -> usize {
        let end = self.micros + 1000 * millis;
        while self.micros < end {
            let [began, ended] =
                [self.micros, self.micros + slice_micros].map(|at| GuestTime(at * MICROSECOND));
            (self.micros, self.next_page) = (self.micros + slice_micros + 100, self.next_page + 1);
            for (cpu, outings) in &mut self.harts {
                outings.begin_slice(began);
                let is_lent = outings.should_leave(*cpu, &self.crowd, true);
                let ending = match stop {
                    Stop::Nothing | Stop::Trap => Ending::Preempted,
                    Stop::NewPage | Stop::SharedPage => Ending::Missed(PageNumber(self.next_page)),
                };
                cpu.retired += 1000 * slice_micros;
                outings.end_slice(ended, 1000 * slice_micros, true, ending, |_| stop == Stop::SharedPage);
                if stop == Stop::Trap && is_lent {
                    let outing = outings.depart();
                    outings.arrive(outing, Some(ended), GuestTime(ended.0 + 50 * MICROSECOND));
                }
                outings.handle_return(stop != Stop::Trap);
            }
        }
        self.harts.iter().filter(|(_, outings)| outings.is_out()).count()
    }
}

#[test]
fn quiet_threads_leave_within_milliseconds_but_only_if_cores_are_short() {
    assert_eq!(Threads::new(8).run(5, 200, Stop::Nothing), 8);
    assert_eq!(Threads::new(2).run(500, 200, Stop::Nothing), 0);
}

#[test]
fn threads_that_keep_trapping_come_back_and_stay_until_they_are_quiet() {
    let mut threads = Threads::new(8);
    assert_eq!(threads.run(200, 200, Stop::Nothing), 8);
    assert_eq!(threads.run(30, 10, Stop::Trap), 0);
    assert!((0..100).all(|_| threads.run(5, 10, Stop::Trap) == 0));
    assert_eq!(threads.run(5, 200, Stop::Nothing), 8);
}

#[test]
fn threads_that_fight_come_back_together_but_those_that_fetch_their_own_pages_do_not() {
    let mut threads = Threads::new(8);
    threads.run(200, 200, Stop::Nothing);
    assert_eq!(threads.run(300, 2, Stop::NewPage), 8);
    assert!((0..60).any(|_| threads.run(1, 2, Stop::SharedPage) == 0));
    assert_eq!(threads.run(50, 200, Stop::Nothing), 8);
}

/// No one vCPU falls behind, as none does while groups keep moving, or while each has a program to run too.
#[test]
fn kernel_whose_misses_take_milliseconds_is_gathered_however_fast_its_programs_run() {
    let gathers = |miss_micros: u64| {
        let (policy, elapsed) = (Policy::new(Switches::default()), 100_000 * MICROSECOND);
        let tally = Tally {
            elapsed,
            instructions: 1_000_000_000,
            running: 10 * elapsed,
            active: 14 * elapsed,
            fighting: 4 * elapsed,
            kernel_fighting: 4 * elapsed,
            kernel_fights: 400_000 / miss_micros,
            has_booted: true,
            offer: Offer::of(NodeId(1), 2, 32),
            ..Tally::default()
        };
        (0..10).any(|_| {
            policy.placer.on_report(spanvm_policy::Report { tally, ..Default::default() });
            policy.placer.decide(false);
            policy.placer.advice().gathered_on.is_some()
        })
    };
    assert_eq!([gathers(3000), gathers(300)], [true, false]);
}
