//! vCPUs that run one instruction at a time, with the test as their post office.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;

use spanvm_board::sbi::{self, Fence, HartSet};
use spanvm_cpu::{Bus, Exit, Lookup, Tlb};
use spanvm_memory::Frame;
use spanvm_units::{Access, GuestTime, PageNumber, RAM_BASE, VcpuId};
use spanvm_vcpu::{Action, Letter, Post, Vcpu};

const VCPUS: usize = 3;
const TARGET: u16 = 1;
const TARGETS_FILE: u64 = 0x2800_1000;
/// How many unlike interrupts a sender can queue at one target before it is throttled.
const ROOM: usize = 4096;

const ECALL: u32 = 0x0000_0073;
/// `sw a1, 0(a0)`
const STORE: u32 = 0x00b5_2023;
/// `csrw siselect, a0`
const SELECT: u32 = 0x1505_1073;
/// `csrw sireg, a0`
const WRITE_SELECTED: u32 = 0x1515_1073;
/// `csrrw a0, stopei, zero`
const CLAIM: u32 = 0x15c0_1573;

struct OnePage(Frame);

impl Bus for OnePage {
    fn frame(&mut self, _: PageNumber, _: Access) -> Lookup {
        Lookup::Present(self.0)
    }

    fn now(&self) -> GuestTime {
        GuestTime(0)
    }
}

struct Rig {
    vcpu: Vcpu,
    bus: OnePage,
    has_credit: bool,
    out: Vec<Action>,
}

impl Rig {
    fn new(id: u16) -> Self {
        let mut rig = Self {
            vcpu: Vcpu::new(VcpuId(id)),
            bus: OnePage(Frame::leak()),
            has_credit: true,
            out: Vec::new(),
        };
        rig.vcpu.start(RAM_BASE, 0);
        assert!(rig.execute(SELECT, &[0xc0]) && rig.execute(WRITE_SELECTED, &[u64::MAX]));
        rig
    }

    /// Runs an instruction, with arguments from `a0` on, and says whether it completed.
    fn execute(&mut self, instruction: u32, arguments: &[u64]) -> bool {
        let Self { vcpu, bus, has_credit, out } = self;
        bus.0.store::<4>(0, instruction.into());
        vcpu.hart.pc = RAM_BASE;
        vcpu.hart.x[10..10 + arguments.len()].copy_from_slice(arguments);
        match spanvm_cpu::run(&mut vcpu.hart, &mut Tlb::new(), bus, 1, &AtomicBool::new(false)) {
            Exit::Device(access) => vcpu.handle_device_access(access, VCPUS, |_| *has_credit, out),
            Exit::Sbi => vcpu.handle_sbi_call(VCPUS, |_| *has_credit, out),
            exit => assert_eq!(exit, Exit::Limit),
        }
        vcpu.handle_progress(out);
        vcpu.hart.pc == RAM_BASE + 4
    }

    fn call(&mut self, extension: &[u8; 4], function: u64, [a0, a1, a2]: [u64; 3]) -> bool {
        self.execute(ECALL, &[a0, a1, a2, 0, 0, 0, function, u32::from_be_bytes(*extension).into()])
    }

    fn send(&mut self, vector: u64) -> bool {
        self.execute(STORE, &[TARGETS_FILE, vector])
    }

    fn claim(&mut self) -> Option<u64> {
        assert!(self.execute(CLAIM, &[]));
        Some(self.vcpu.hart.x[10] >> 16).filter(|&vector| vector != 0)
    }

    fn take(&mut self, post: Post) {
        self.vcpu.handle_post(post, &mut self.out);
    }

    fn deliver_to(&mut self, other: &mut Self) {
        for action in self.out.drain(..) {
            let Action::Send(Letter::ToVcpu(to, post)) = action else { panic!("{action:?} is no post") };
            assert_eq!(to, other.vcpu.hart.id());
            other.take(post);
        }
    }

    fn save_and_restore(&mut self) {
        self.vcpu = postcard::from_bytes(&postcard::to_stdvec(&self.vcpu).unwrap()).unwrap();
    }
}

#[test]
fn a_flood_is_throttled_and_still_arrives_whole_and_in_order_across_checkpoints() {
    let (mut sender, mut target) = (Rig::new(0), Rig::new(TARGET));
    let flood: Vec<u64> = (1..64).cycle().take(5 * ROOM).collect();
    let (mut unsent, mut taken, mut stalls) = (VecDeque::from(flood.clone()), Vec::new(), 0);
    while !unsent.is_empty() {
        while unsent.pop_front_if(|&mut vector| sender.send(vector)).is_some() {
            sender.deliver_to(&mut target);
            target.deliver_to(&mut sender);
            assert!(target.vcpu.hart.interrupts.backlog(VcpuId(0)) <= ROOM);
        }
        assert_eq!(sender.out, [], "a send that must be repeated has sent something");
        stalls += 1;
        sender.save_and_restore();
        target.save_and_restore();
        taken.extend((0..500).map(|_| target.claim().expect("a sender is throttled with nothing queued")));
        target.deliver_to(&mut sender);
    }
    taken.extend(std::iter::from_fn(|| target.claim()));
    assert!(taken == flood && stalls > 10);
}

#[test]
fn repeats_of_one_interrupt_are_counted_and_never_throttled() {
    let (mut sender, mut target) = (Rig::new(0), Rig::new(TARGET));
    assert!((0..2 * ROOM).all(|_| sender.send(7)));
    sender.deliver_to(&mut target);
    assert_eq!(target.out, []);
    assert_eq!(std::iter::from_fn(|| target.claim()).count(), 2 * ROOM);
}

#[test]
fn toggles_cancel_in_any_order_and_only_those_of_one_target() {
    for (toggles, may_send) in [
        (&[1][..], false),
        (&[2], true),
        (&[1, 1], true),
        (&[1, 2], false),
        (&[2, 1], false),
        (&[1, 2, 1], true),
        (&[1, 1, 1], false),
    ] {
        let mut sender = Rig::new(0);
        toggles.iter().for_each(|&by| sender.take(Post::ToggleThrottle { by: VcpuId(by) }));
        assert_eq!(sender.send(7), may_send, "{toggles:?}");
    }
}

#[test]
fn an_ipi_to_several_goes_to_all_or_is_repeated_with_none_sent() {
    let mut sender = Rig::new(0);
    let send = |sender: &mut Rig| (sender.call(b"\0sPI", 0, [0b110, 0, 0]), sender.out.len());
    sender.take(Post::ToggleThrottle { by: VcpuId(2) });
    assert_eq!(send(&mut sender), (false, 0));
    sender.take(Post::ToggleThrottle { by: VcpuId(2) });
    sender.has_credit = false;
    assert_eq!(send(&mut sender), (false, 0));
    assert_eq!(sender.vcpu.hart.x[10], 0b110, "the call's arguments must be there for the next try");
    sender.has_credit = true;
    assert_eq!(send(&mut sender), (true, 2));
}

#[test]
fn a_remote_fence_is_saved_as_done_since_a_rollback_empties_every_tlb() {
    let mut sender = Rig::new(0);
    assert!(sender.call(b"RFNC", 0, [0b110, 0, 0]));
    assert_eq!(sender.out, [Action::Fence(HartSet::Mask { base: 0, mask: 0b110 }, Fence::Instructions)]);
    sender.save_and_restore();
    assert!(sender.vcpu.poll_runnable(|| GuestTime(0)));
}

#[test]
fn a_device_access_holds_fences_up_until_its_reply() {
    let mut rig = Rig::new(0);
    assert!(!rig.execute(STORE, &[0x1000_0000, 0]));
    rig.save_and_restore();
    assert!(rig.vcpu.is_accessing_device() && !rig.vcpu.poll_runnable(|| GuestTime(0)));
    rig.take(Post::BoardReply(Ok(0)));
    assert!(!rig.vcpu.is_accessing_device() && rig.vcpu.hart.pc == RAM_BASE + 4);
}

#[test]
fn of_two_starts_only_the_first_succeeds() {
    let (mut starter, mut target) = (Rig::new(0), Rig::new(TARGET));
    target.vcpu = Vcpu::new(VcpuId(TARGET));
    for (pc, error) in [(RAM_BASE + 64, sbi::SUCCESS), (RAM_BASE + 128, sbi::ERR_ALREADY_AVAILABLE)] {
        assert!(!starter.call(b"\0HSM", 0, [TARGET.into(), pc, 0]));
        starter.deliver_to(&mut target);
        target.deliver_to(&mut starter);
        assert_eq!((starter.vcpu.hart.x[10] as i64, target.vcpu.hart.pc), (error, RAM_BASE + 64));
    }
}
